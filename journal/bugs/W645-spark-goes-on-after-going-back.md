# W645: Spark went on after a restore, and after its checkpoint was put back

**Found.** A testing model found it in release 0.4.0, with `spark_goes_on_after_going_back.py`. A day's row was absent in the first case, and read 2 in the second.

**Cause.** The sink judged only by notes inside the checkpoint, and saw a restore only by the dataset's id.

**Fix.** At its start and in each new epoch, a driver compares its batch with the feed's highest mark. In a restored epoch, the batch before must have been saved before the backup. Otherwise the query stops.

**Test.** `SparkStreamIT.aQueryGoesOnOnlyFromABackupThatHasItsEarlierBatches` and `aCheckpointThatIsPutBackLosesNoNewRow`.

**Cost.** A restarted driver needs a replica of each partition before its first batch.
