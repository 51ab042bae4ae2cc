# W48: a repeated restore took a live dataset's schema back

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** A dataset that had gained a column since the save lost it from all reads.

**Cause.** W29's fix made a definition's last schema the newest, and the restore shared that code.

**Fix.** `Admin.restoreDataset` adds only the schemas that are missing.

**Cost.** None.

**Test.** `BackupIT.anExportNamesOrderedDeletesAndARepeatedRestoreKeepsANewerSchema`.

**Rerun.** Its script no longer shows it, in one run without its variants.

**Without the fix.** The test failed: the newer column was gone.
