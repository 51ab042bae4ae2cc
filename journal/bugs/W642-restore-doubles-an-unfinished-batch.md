# W642: after a restore, Spark counted the backup's part of an unfinished batch again

**Found.** A testing model found it in release 0.4.0, with `restore_doubles_sparks_unfinished_batch.py`. Every key that the backup had read 2.

**Cause.** The batch drew a higher round in the restored epoch, and so lay past the backup's marks.

**Fix.** `BatchNotes.round` keeps the batch's number and source in a restored epoch.

**Test.** `SparkStreamIT.aQueryGoesOnOnlyFromABackupThatHasItsEarlierBatches`.

**Cost.** None.
