# H914: Spark refuses a backup that has all its batches (open)

**Found.** The fix of W645 brought it, and a testing model found it. A restore came between the last batch and the backup, and the query stopped after that backup was restored.

**Cause.** `BatchNotes.requireInBackup` trusts only a backup from the last batch's own epoch. Nothing records whether the restore in between had that batch.

**Fix.** None was tried. A restored feed would have to keep the epoch and the time of its first backup until it sends again. The check stays, since it stops a loss of rows, and `confirm=earlier-dataset` lifts it.

**Test.** `SparkStreamIT.aQueryGoesOnFromABackupOfARestoreThatHadItsBatches` is expected to fail.

**Cost.** None.
