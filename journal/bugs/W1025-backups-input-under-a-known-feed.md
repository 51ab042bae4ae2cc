# W1025: a backup's input counted again if the dataset had a feed of that name

**Found by** a tester, a model, from reading the code. The test below then showed it.

**How it showed.** After `restore --leave-feeds` into such a dataset, a rerun of the backup's last input was taken for a new one.

**Cause.** `BackupFeeds.noteInputs` skipped the names that the dataset had.

**Fix.** The backup's inputs join those that the feed remembers.

**Cost.** None.

**Test.** `RemadeDatasetsIT.aFeedThatTheDatasetHasAlreadyLearnsOfAPushedBackupsInput`, which failed before the fix.
