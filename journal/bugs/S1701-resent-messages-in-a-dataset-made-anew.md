# S1701: in a dataset that was made anew from a backup, resent messages land on top of later writes

**Found by** [a reviewer](../review-of-the-read-path.md), a model, which was asked whether a new sentence in the promises was a limit or a loss.

**How it showed.** A feed put 1, the dataset was backed up, and the feed put 2. The dataset was deleted, created and restored. The command said that writes and patches from now on are kept.
A write of 3 was saved, the feed went on from the backup, and the key read 2. An addition also counted again over a patch that had it.
[The script](../trials/bugs/S1701-resent-messages-in-a-dataset-made-anew.py) showed that once on real processes. Its control, a restore in place, passed once.

A restore into a new cluster takes the same path, though that was not run. The runbook for a lost log started the writers before the feeds.

**Cause.** `ResendRules.atHold` awaited only the feeds that the dataset had, and `atLoad` added none that only the backup had. So the cure of [S1605](S1605-resent-messages-land-on-later-writes.md) missed a dataset without feeds.

**Fix.** A restore awaits each feed that has sent anything, by the dataset's record or by the backup's. [The entry on resends](../resends.md#a-backup-of-another-dataset) has the options.
That also covers a feed that was forgotten since the backup, and a dataset that has its own feed under the backup's name. The command's warning is gone.

**Tests.** `ResendRulesTest.aDatasetThatWasMadeAnewAwaitsTheBackupsFeeds` was an expected failure before the fix. `RestoreSchedulesTest` deletes a dataset and restores it, with kills and faults. All three of its seeds failed once the hold was kept from knowing the backup's feeds.
`SlowRestoreIT` has a feed of files on real processes. The script passed once.

Three tests wrote to a new dataset whose backup had a feed, and were now refused. Two in `SlowRestoreIT` write other keys than the feed's, and now say `--separate-keys`. `MoveFromKafkaIT` says `--caught-up`. None of their assertions changed.

**The remainder, in release 0.7.0.** A feed that began after the backup was still not awaited, and a lower run was taken with any file. [The entry on missing runs](../missing-runs.md) has both cures.
`NumberedRunsIT.aNewDatasetAwaitsTheFeedsThatBeganAfterItsBackup`, `MoveFromKafkaIT` and `FileRunTest` show them.

**Not run with the first fix.** `StoredReleasesIT`, `RollingUpgradeIT`, `FeedModelIT`, whose restores were adapted, and most tests that restore no feed. The first was stopped for lack of time, and had not failed by then.
