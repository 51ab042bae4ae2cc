# H914: Spark refused a backup that had all its batches

**Found by** a tester, a model, who tried to break the fix of W645.

**How it showed.** A restore came between the last batch and the backup, and the query stopped after that backup was restored.

**Cause.** `BatchNotes.requireInBackup` trusted only a backup from the last batch's own epoch.

**Fix.** A restored feed keeps the epoch and the time of the last 32 backups that its rows descend from, and any of them may have the batch.

**Cost.** Feeds have a new field.

**Test.** `SparkStreamIT.aQueryGoesOnFromABackupOfARestoreThatHadItsBatches`, which was an expected failure, and `aBackupOfARestoreThatLackedABatchLacksItToo`.
