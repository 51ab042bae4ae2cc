# H1112: a prompt rerun of a finished `write --id` is refused after eight other inputs

**Found by** a tester, a model, who tried to break the fix of W665.

**How it showed.** The rerun came within 10 minutes and exited with 1, where release 0.4.0 succeeded. No row was wrong.

**Cause.** An input that has lost its place keeps only its fingerprint, and not its time.

**Fix.** A place keeps the time of each input with ids. A rerun of such files within 10 minutes sends nothing and succeeds.

**Limits.** A pipe is known only by its first row, and may have more rows the second time. It is still refused, and so is a rerun after a loss or a restore, which may have taken rows.

**Cost.** A write of files with ids asks the controllers once more.

**Test.** `UnnamedInputTest.aPromptRerunWithIdsSucceedsHoweverManyInputsCameInBetween`, which was an expected failure, and `UnnamedInputsIT.aPromptRerunWithIdsSucceedsAfterItHasLostItsPlace`.
