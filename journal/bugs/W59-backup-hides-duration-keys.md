# W59: a backup's duration keys read as absent in another dataset

**Found by** a tester, a model: one that tested this release's backups and ordered deletes.

**How it showed.** A dataset from 0.1.0 was restored into a new one with more partitions. That ended well, and no key was found.

**Cause.** A backup has keys as they are stored, and the check of the dataset left out their spelling (W40).

**Fix.** It is refused. `dataset restore` creates one that fits, and an Avro export converts the keys.

**Cost.** None.

**Test.** `BackupIT.aBackupWhoseKeysAreSpeltAsInTheFirstReleaseFitsNoOtherDataset`, which fails with the fix taken out.
