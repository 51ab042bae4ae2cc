# W551: after an accepted loss, a feed counted its last batch twice

**Found.** The [independent check](../independent-check.md) found it, with `lab/check/features.py --loss`. In 100 of 1,190 keys, the last messages before the lost period counted twice.

**Cause.** A loss can take the note of the trimmed marks, and a checkpoint can have writes past the log's surviving end. Which of these the record shows was not proved.

**Fix.** A halted replica renews the note and [hands over](../origins.md) the checkpoint's marks. That needs nothing of the sender, so it covers those of release 0.4.0.

Where no replica can, the marks count as lost. `tarn write --feed` and Spark of 0.4.0 name no generation and resume without a command, so two rules stop them.
Their writes in that epoch no longer count (`Generations.outdates`). And the state that they get has the feed under another name (`OldPrograms.forLastRelease`), so they try to create it, which is refused by name.

**Test.** `OriginsTest`, `MarksTest.marksAreUnknownOnceTheirNoteAndAllReplicasAreLostAndALateRepeatDoesNotCount`, and `OldSendersTest`.

**Cost.** See [origins](../origins.md#cost).
