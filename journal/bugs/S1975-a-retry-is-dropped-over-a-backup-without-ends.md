# S1975: after the runbook's steps for a loss, the retry of a discarded write had no effect

**Found by** a tester, a model, with random operations between losses, in release 0.6.0.

**How it showed.** A restore discarded an addition with an id. The log lost its end, and the operator exported from the halted replicas, accepted the loss and restored. The addition was sent again and acknowledged, and didn't count.

**Cause.** Such a backup has no ends, so its restore discards all of the stream. `Cuts.withDiscardsByTime` then took all writes from before the backup's time to be in it, which is meant for backups without ids. That included what the earlier restore had discarded.

**Fix.** A backup that has its ids is spared that guess.

**Test.** `OriginsTest.aWriteThatARestoreDiscardedStillCountsOverABackupWithoutEnds`, which failed before the fix.

**Cost.** None.

**Runs.** The tester's script showed the bug on 0.6.0. With the fix it passed.
