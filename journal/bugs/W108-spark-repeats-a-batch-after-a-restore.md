# W108: after a restore, a Spark query counted its unfinished batch again

**Found by** a tester, a model. It is [W106](W106-confirm-repeats-an-open-batch.md) in Spark's sink.

**How it showed.** The driver was killed within a batch with `add`, and the dataset was exported, deleted and restored. The query then ended well, and 72,133 of
300,000 keys read 2. Read in the code: over an earlier backup it went on without the batches since, as in [S55](S55-earlier-backup-skips-messages.md).

**Cause.** The checkpoint's notes named no dataset. The sink relied on ids and on a log that the new dataset never had.

**Fix.** Each batch notes its dataset's id, and by when it was saved. If the id has changed, the query stops unless the restoring push shows that it has the
last saved batch. With `add` or `append` it also stops if it had tried the open batch. `confirm` goes on regardless.

**Options.** `ingest` takes no `--confirm` for these, since its offsets can be set. A checkpoint's can't, so the option stays, and a restore that is sound doesn't need it.
The end of the last attempt would have saved asking for the time, but lies 4 minutes ahead, and would refuse most exports. It serves if the driver died before it could ask.

**Cost.** Two more empty files for each batch, and one more round trip to the log. A query whose dataset is made anew on purpose needs `confirm` once.

**Limits.** Notes of release 0.2.0 name no dataset, and are taken as before.

**Test.** `BatchNotesTest.aRestoredDatasetGetsNoAdditionsOfAnOpenBatchUnasked` and `aQueryGoesOnOnlyOverABackupFromAfterItsLastBatch`, which both fail without the check.

**Rerun.** The script no longer shows it, in one run: both queries stop after their restore, and the control counts each row once.

**Later.** Notes of release 0.2.0 are refused if the dataset comes from an export, or has never been written to. Refusing them always would have stopped every upgrade. `BatchNotesTest.notesThatNameNoDatasetAreNotTrustedAfterARestore` tests it.
