# S1701: in a dataset that was made anew from a backup, resent messages land on top of later writes

**Open.** **Found by** [a reviewer](../review-of-the-read-path.md), a model, which was asked whether a new sentence in the promises was a limit or a loss.

**How it showed.** A feed put 1, the dataset was backed up, and the feed put 2. The dataset was deleted, created and restored. The command said that writes and patches from now on are kept.
A write of 3 was saved, the feed went on from the backup, and the key read 2. An addition also counted again over a patch that had it.
[The script](../trials/bugs/S1701-resent-messages-in-a-dataset-made-anew.py) showed that once on real processes. Its control, a restore in place, passed once.

A restore into a new cluster takes the same path, though that was not run. The runbook for a lost log started the writers before the feeds.

**Cause.** `ResendRules.atHold` awaits only the feeds that the dataset has, and `atLoad` adds none that only the backup has. So the cure of [S1605](S1605-resent-messages-land-on-later-writes.md) misses a dataset without feeds.

**The likely fix.** Await each of the backup's feeds that the dataset lacks, as an accepted loss awaits them all. The command must name them at the hold, since log nodes have to refuse writes from the cut on.
Nothing says which run a feed of files had reached, so its user must say that it has caught up. A copy that is restored only for inspection would then need `--leave-feeds`.

**Test.** `ResendRulesTest.aDatasetThatWasMadeAnewAwaitsTheBackupsFeeds` is expected to fail.
