# W643: after a restore, `ingest` sent messages that its group had been moved past

**Found.** A testing model found it in release 0.4.0, with `restore_forgets_a_moved_group.py`. A key with 105 additions read 195.

**Cause.** A round left no mark until it had written something.

**Fix.** Once its round is committed, a feed marks where each of its partitions stands. A noted round that is older than the backup also counts if that mark is missing.

**Test.** `ResumedFeedsIT.aBackupKnowsOfAMovedGroupAndNeedsNoMessageThatItHas`.

**Cost.** One record in each of the dataset's partitions after each rebalance.
