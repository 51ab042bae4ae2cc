# H1112: a prompt rerun of a finished `write --id` is refused after eight other inputs (open)

**Found by** a tester, a model, who tried to break the fix of W665.

**How it showed.** The rerun came within 10 minutes and exited with 1, where release 0.4.0 succeeded. No row was wrong.

**Cause.** An input that has lost its place keeps only its fingerprint, and not its time.

**Fix.** None was tried. A time could be kept with each fingerprint. The fix of W665 stays, since counting twice is worse, and `--feed` avoids the refusal.

**Cost.** None.

**Test.** `UnnamedInputTest.aPromptRerunWithIdsSucceedsHoweverManyInputsCameInBetween`, which is expected to fail.
