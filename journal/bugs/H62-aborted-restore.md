# H62: an aborted restore couldn't be repeated

**Found by** a tester, a model: one that tested this release's backups.

**How it showed.** After `push --hold` and `abort`, the untouched dataset refused its backup.

**Cause.** The seal marked the dataset as streamed.

**Fix.** The activation does.

**Options.** The mark can't be taken back, since a writer that has seen it sends no command. So a canary sets it for good;
deleting the dataset is the way on from there.

**Cost.** None.

**Test.** `BackupIT.aBackupThatIsCutShortLeavesNothingBehindAndOneThatIsPipedIsRestored`, whose last push fails with the fix undone.

**Rerun.** Its script no longer shows it, in one run without its variants.

**After an aborted canary.** The dataset need not be deleted any more, since `tarn restore` loads a backup over a stream. `AwkwardRestoresIT.aBackupIsRestoredAfterAnAbortedCanaryOfIt` passes with no change to the product.
