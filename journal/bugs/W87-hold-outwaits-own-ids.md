# W87: ingest's wait for a replay made a first feed count duplicates twice

**Found by** a tester, a model. The fix of [S48](S48-replay-resumed-later.md) caused it.

**How it showed.** A topic that had never been fed held each event twice. Its feed waited within the backlog, and a sum read 60,050 for 60,000.

**Cause.** Any old message of a new group waited, if the dataset had ever taken an id. The feed's own ids were forgotten meanwhile.

**Fix.** A batch waits only if one of its keys has a remembered id from before the group began, and the two writes aren't both additions. If
the log can't tell, it waits as before.

**Options.** Asking whether the batch's own rows were ever sent: an older row that never was would then undo a recent one.

**Cost.** In a group's first 11 minutes, each batch with an old message reads up to 11 minutes of its partitions. It was not timed.

**Test.** `TopicFeedTest.oldMessagesThatCanUndoNothingDoNotOutwaitTheFeedsOwnIds`, which fails with the fix undone.

**Rerun.** Its case `dups` reads 60,000, and S48's still waits and ends right, in one run before [S54](S54-replays-that-pass-unseen.md)'s fix.
