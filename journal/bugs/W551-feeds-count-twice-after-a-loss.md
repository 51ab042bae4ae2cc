# W551: after an accepted loss, `ingest` counted its last batch twice (open for senders of 0.4.0)

**Found.** The [independent check](../independent-check.md) found it, with `trials/check/features.py --loss`. In 100 of 1,190 keys, the last messages before the lost period counted twice.

**Cause.** The served checkpoint probably had writes past the log's surviving end, while the marks went back to that end. That comes from reading the code and the record, and is not proved.

**Fix.** The fix of [S620](S620-loss-replays-old-puts.md) stops the feed there. `MarkTable.admit` still lets a source without a mark go on in a partial table. Without that, a running feed whose log lacks early records would be acknowledged and never count.

**Test.** `MarksTest.marksAreUnknownOnceALossHasTakenTheirNoteAndALateRepeatDoesNotCount`.

**What remains.** `tarn write --feed` and Spark of release 0.4.0 name no generation and ask for no marks, so their repeats can still count after such a loss.
`AcceptedLossTest.aFeedsRepeatDoesNotCountOnceTheNoteOfItsMarksIsLost` is therefore still expected to fail.

**Cost.** As for S620.
