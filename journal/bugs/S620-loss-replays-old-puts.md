# S620: after an accepted loss, `ingest` put its whole topic over newer writes

**Found.** A testing model found it in release 0.4.0, with `accepted_loss_replays_old_puts.py`. A corrected row went back, and a deleted key returned.

**Cause.** The loss took the note with the trimmed marks. An absent mark meant both that nothing had counted and that nobody knew.

**Fix.** `MarkTable.lookUp` answers a position, nothing, or unknown, and all three senders ask it through `FeedMarks`. Accepting a loss sets `Feed.trust` to `LOST` if the surviving stream ends before a note, a push's cut or a checkpoint's last write.
A new epoch is trusted again. Files and Spark now mark their writes with the generation, as `ingest` did, so that a sender from before the loss counts nothing after it.

The first attempt compared those positions with where the next generation starts. The simulation showed that heartbeats fill the lost offsets first. Halted replicas now [hand the marks over](../origins.md), so they are lost only where that fails.

**Test.** `MarksTest.marksAreUnknownOnceTheirNoteAndAllReplicasAreLostAndALateRepeatDoesNotCount`, and `ResumedFeedsIT.feedsWhoseMarksAreLostStopUntilARestoreOrAReplay` for both ways on.

**Cost.** It needs control format 5. After such a loss the feeds stop until an operator restores a backup or replays, even if the lost stretch had none of their messages.
