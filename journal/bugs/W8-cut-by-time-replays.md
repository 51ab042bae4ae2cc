# W8: a cut by time applied writes again that the push had

**Found by** a tester, a model: report leads.md.

**How it showed.** An addition of 5, saved 0.2 s before a push's as-of time, read as 10. A put from that moment hid the pushed row.

**Cause.** A cut by time lies a second early, since the log's clock may be that far from the job's.

**Fix, for additions and appends.** The controller reads the stream from a second before the time to a second after it. One
addition or append without an event time refuses the push before it loads anything. Checkpoints hold exactly what lies below
their cut, and need no check.

**Still open, for puts.** A put or a `set` from that second still wins over the pushed row. The log nodes prove only that their
time is within 0.5 s of most regions' clocks, and nothing proves how near those are to the job's. A narrower span needs a
history of how closely the clocks agreed, kept by every log node. Without one it would risk a late cut, which hides saved
writes. `tarn cut` is exact.

**Cost.** A dataset with steady additions that have no event time can no longer be pushed as of a time, an age or its rewind.

**Test.** `DoubtfulCutsTest.aMergeWithoutAnEventTimeNearTheTimeRefusesThePush` failed before.
`aPutFromJustBeforeTheTimeLiesBelowTheCut` is expected to fail.
