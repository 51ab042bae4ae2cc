# S1360: a restore discarded writes from after its start

**Found by** a tester, a model.

**How it showed.** Writers that started just after `tarn restore` lost their first seconds of saved writes. A dataset that was empty at the start lost them without `--confirm`.

**Cause.** The push took its cut only after the whole backup had been read, since the feeds' marks and the write ids must be in the stream by then.

**The first fix, which failed.** The command also took a cut at its start, searched the stream between the two cuts, and went back to the first if no write would count twice. One cut can't hide a feed's writes and keep the others,
so a feed, a retry or a checkpoint brought the loss back. The search itself had two faults: it compared ids without their labels, and passed over unnamed inputs.
[A patch](../trials/restore-holds-feeds.patch) then had feeds wait for a placeholder push. It was not landed, since it added a third mechanism, and a sender that was already running didn't stop.

**Fix.** [A restore has one cut](../restores.md#one-cut-and-a-record-that-a-controller-owns), which it takes before it reads rows, and announces. The rule that takes the cut also decides about `--confirm`.

**The remainder, in release 0.7.0.** A backup of 0.5.0 or earlier was still read whole before the cut. [Its cut now comes first](../restores.md#the-cut-of-an-older-backup).
[A script](../trials/bugs/S1360-old-backup-is-read-before-the-cut.py) writes while such a backup is read.
`SlowRestoreIT.theCutComesBeforeSuchABackupIsRead` shows the order. The cost is that feeds wait during that reading, and that a retry of one of the backup's own writes in that time undoes the restore.
The script showed the loss on 0.6.0. With the fix it passed, with a reading that lasted 80 s.

**Tests.** `RestoreStagesTest.aWriteAfterTheCutCountsThoughAFeedWroteToo`, `SlowRestoreIT.otherWritesCountThoughAFeedWritesToo` and `RestoreSchedulesTest`. The expected failure of 0.5.0 wrote at the same point, after the command's first cut and before its rows were read.
