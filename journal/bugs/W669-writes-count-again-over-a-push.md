# W669: after an accepted loss, writes that the served push had counted again (partly open)

**Found.** A testing model found it in release 0.4.0, with `accepted_loss_replays_puts_over_a_newer_push.py` and `retry_after_accepted_loss_counts_twice.py`. A feed's old puts undid the push, and a retried addition took a sum from 11 to 21.

**Cause.** The push's cut lay past the log's surviving end, while marks and ids went back to that end.

**Fix.** The fix of [S620](S620-loss-replays-old-puts.md) stops the feeds. A backup from the halted replicas now has their marks, so its restore brings back the lost writes and lets the feeds go on exactly.

The retry with an id is still open, and no fix was tried. The halted replicas would have to hand over the ids between the surviving end and each key's cut.

**Test.** `MarksTest.marksAreUnknownIfAPushHasMessagesThatTheLogHasLost` and `aBackupFromAHaltedReplicaHasTheMarksOfTheLostWritesAndOfLaterOnes`. `AcceptedLossTest.aWriteThatAPushHasStaysARepeatThoughTheLogHasLostIt` is expected to fail.

**Cost.** As for S620.
