# S890: after a growth, an erasure read as purged beside a later write

A tester (a model) found it while trying to break the fixes of erasures. The value was in the log and on the servers.

**Cause.** A new partition reads the stream from its trim mark, so it met the write before the copy of the erasure, and left no note.

**Fix.** A replica also notes where it first meets an erasure. Each replica's answer is then an upper bound, and the status takes the lowest.

**Test.** `ErasuresTest.aGrowthDoesNotHideALaterWrite` and `PurgesTest.aRebuildOfAllReplicasDoesNotHideALaterWrite`.

**Cost.** A third index entry for each erased key of a streamed dataset, until a trim. After a growth, or a rebuild of all replicas, a purged erasure reads as waiting until the next trims.
