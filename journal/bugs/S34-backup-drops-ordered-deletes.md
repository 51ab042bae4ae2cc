# S34: a backup dropped ordered deletes in silence

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** The export named no gap. After the restore, a put of a lower order brought a deleted key back.

**Cause.** The scan passed over remembered deletes without counting them.

**Fix.** It counts them, and the export names them and exits with 1, as with S15's other gaps. The file still doesn't hold them.

**Options.** Keeping them needs a file format with rows that are not rows, as for S15.

**Cost.** The backup of an ordered dataset with deletes needs `--confirm`.

**Test.** `BackupIT.anExportNamesOrderedDeletesAndARepeatedRestoreKeepsANewerSchema`.

**Rerun.** Its script stops at the export, which names the delete and exits with 1. No copy of it was run.
