# H2021: after a restore, `null-share` refused the unchanged nightly job

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** The job's column of nulls had been filled by the stream.

**Cause.** The fix of W1899 counted the backup's rows, which have what the stream filled.

**Fix.** A backup carries its push's shares, and the restore hands those on. A backup of 0.6.0 has none, so its rows are still counted, and the job may stop once.

**Cost.** A backup's header has one more field.

**Test.** `AsOfIT.aDatasetThatIsMadeAnewFromItsBackupHoldsItsJobToWhatItDid`.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
