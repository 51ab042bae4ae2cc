# S1110: a restore had a part of an input, and refused its rerun

**Found by** a tester, a model, who tried to break the fix of W665.

**How it showed.** Nine files were added between two parts of a backup. After its restore, some partitions lacked the first file, and the rerun was refused as needless.

**Cause.** An unnamed input gives up its place after eight later ones, and the restore knew only the last input of each place.

**Fix.** `PassingInputs` gives each such input a feed of its own. A partition with a later input's mark has all of it, and any other goes by its own mark.

**Limits.** With over a hundred inputs during one backup, the restore takes no feed back and says so.

**Cost.** None.

**Test.** `UnnamedInputsIT.inputsThatCameAndWentWhileABackupWasMadeAreCompletedAfterItsRestore`, which failed before the fix.

**Open.** `FeedRewindTest.anyNumberOfInputsMayPassDuringABackup` shows the limit, and is expected to fail. Past it the restore loses no row of the backup, and says that it took no feed back.
No restore can lift the limit altogether. A place remembers its last 250 inputs, so past about 2,000 the backup no longer says which inputs passed. Below that, each needs one of a dataset's 256 feeds.
The cure is a backup whose partitions are all saved at one moment, as for H1275, and was not tried.
