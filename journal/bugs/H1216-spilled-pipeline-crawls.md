# H1216: a Redis pipeline that had spilled fell to 14 writes a second

**Found by** a tester, a model.

**How it showed.** A stream of 12,000 `SET`s of 10 KB ended at 14 a second, against 752 in release 0.4.0.

**Cause.** The fix of S625 decoded 32 KiB of the spill for each turn, so three commands shared a save.

**Fix.** A turn takes up to 1 MiB from the spill, as it does from a socket.

**Cost.** None.

**Test.** `LateChangesTest.aPipelineThatHasSpilledIsStillSavedInLargeRuns`, which failed before.
The tester's script then ended at 967 a second, in one run.
