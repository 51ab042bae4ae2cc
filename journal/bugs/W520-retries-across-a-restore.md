# W520: a write that was retried across a backup and its restore counted twice

**Found by** an independent tester (a model). An addition was sent, backed up, retried after 5 minutes, restored, and retried 5 minutes later.

**Cause.** A backup held no ids, so a restore inferred them from the last 12 minutes of the stream. That missed a write that had been retried for longer, and every write in a backup of another dataset or of halted replicas.

**Fix.** A backup has the ids that its replica remembered and whose writes its version has (`KeptIds`). A restore appends them to the stream under an [origin](../origins.md) that only its push has (`BackupIds`).
The inference stays for backups of earlier releases, which have nothing better.

**Test.** `ExportedEventsTest.aBackupsWriteStaysARepeatHoweverLongItIsRetried`, three cases of `OriginsTest`, and `BackupIdsIT`.

**Cost.** See [origins](../origins.md#cost). An id in a backup is remembered for ten minutes after each restore, however old the backup is.

**A pushed backup.** `tarn push` brought the ids only into a dataset with writes, as a reviewer, a model, noted. It now always does, without marking the dataset as streamed. `BackupIdsIT.aPushedBackupBringsItsIdsIntoADatasetWithoutWrites` tests it.

The tests of the latest fix fail at `890358b6`, which lacks it.

**The limit that stays.** A backup from before release 0.5.0 has no ids, and nothing can supply them. Refusing it would hurt in a disaster, so a new backup is a step of the upgrade. `SlowRestoreIT.aRetryCountsOnceMoreAfterABackupWithoutIds` tests the stated behaviour.
