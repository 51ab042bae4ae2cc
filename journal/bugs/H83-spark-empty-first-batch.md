# H83: a new Spark query with id never got past an empty first batch

**Found by** a tester, a model. The fix of [S47](S47-write-and-spark-replay-old-ids.md) caused it.

**Cause.** It took the highest of the tasks' answers, and there was no task.

**Fix.** The first batch that has rows is the one that is judged. That costs nothing.

**Test.** `ReplayWatchTest.anEmptyBatchIsNotTheFirst`, which fails in the same way with the fix undone.

**Rerun.** Its script no longer shows it, in one run without its control.
