# H426: a restore that failed left the feeds waiting

**Found by** a model, which admitted it in release 0.4.0.

**Cause.** The command paused the feeds and overwrote their marks, and only the same command could wake them.

**The first fix, which was partial.** The command rehearsed all that might fail: it read the whole backup, and began and aborted a push of its size. That did nothing for a kill, and made the cut late ([S1360](S1360-restore-discards-writes-after-its-start.md)).

**Fix.** [A controller undoes the restore](../restores.md#one-cut-and-a-record-that-a-controller-owns), and the feeds keep their marks until the backup is served. `tarn write --feed` waits long enough for that.
Feeds that release 0.5.0 left paused have lost their marks, so they stay paused until a restore is served.

**Tests.** `RestoreStagesTest.aKilledCommandLeavesNoFeedWaiting`, `RestoreSchedulesTest`, `SlowRestoreIT.damageThatIsFoundAfterTheCutLeavesTheFeedsAsTheyWere`, and `OpenLoadsIT.feedsGoOnAfterAKilledRestore`, which was expected to fail.
