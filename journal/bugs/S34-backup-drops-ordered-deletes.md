# S34: a backup dropped ordered deletes in silence

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** The export named no gap. After the restore, a put of a lower order brought a deleted key back.

**Cause.** The scan passed over remembered deletes without counting them.

**Fix.** A `.backup` keeps them (S15). An Avro export counts them, names them and exits with 1.

**Cost.** See S15.

**Test.** `BackupIT.aBackupKeepsOrderedDeletesAndWhichValuesExpire` and `anExportNamesOrderedDeletesAndARepeatedRestoreKeepsANewerSchema`.

**Rerun.** Its script stops at the Avro export, which names the delete. A copy that names a `.backup` passes.
