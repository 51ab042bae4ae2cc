# S1110: a restore had a part of an input, and refused its rerun

**Found by** a tester, a model, who tried to break the fix of W665.

**How it showed.** Nine files were added between two parts of a backup. After its restore, some partitions lacked the first file, and the rerun was refused as needless.

**Cause.** An unnamed input gives up its place after eight later ones, and the restore knew only the last input of each place.

**Fix.** `PassingInputs` gives each such input a feed of its own. A partition with a later input's mark has all of it, and any other goes by its own mark.

**Limits.** With over a hundred inputs during one backup, the restore takes no feed back and says so.

**Cost.** None.

**Test.** `UnnamedInputsIT.inputsThatCameAndWentWhileABackupWasMadeAreCompletedAfterItsRestore`, which failed before the fix.

**What stayed open in 0.5.0.** Each passing input needed one of a dataset's 256 feeds, so past about 120 the restore took no feed back.

## The cure in 0.6.0

`PassingInputs` is deleted. All runs of a feed share one epoch, and the run's number leads each mark, so any number may pass (`../numbered-runs.md`).

**Test.** `BackupRunsTest.anyNumberOfRunsMayPassDuringABackup` and `NumberedRunsIT.runsThatPassedWhileABackupWasMadeAreCompletedAfterItsRestore`.
