# W8: a cut by time applied writes again that the push had

**Found by** a tester, a model.

**How it showed.** An addition of 5, saved 0.2 s before a push's as-of time, read as 10. A put from that moment hid the pushed row.

**Cause.** A cut by time lies a second early, since the log's clock may be that far from the job's.

**Fix, for additions and appends.** The controller reads the stream from a second before the time to a second after it. One
addition or append without an event time refuses the push before it loads anything. Checkpoints hold exactly what lies below
their cut, and need no check.

**Fix, for puts.** Each log node keeps, in at most 16 spans, how far its time can have been behind the furthest wall clock that
agreed with it, the reading's error included. While a majority of regions agrees, one of those clocks is right. The cut lies early
by the worst bound around the time, in steps of 25 ms. A write whose event time isn't before the push's stays above the cut.

**No more is possible.** A clock can be read across regions only to within half a round trip, and a later cut would hide saved
writes. The full second remains where nothing is proven: a log node doesn't answer, has restarted or was retired, or no majority
agreed. The record could be kept across restarts; that was not done. The refusal of additions keeps its second, since nothing
bounds the job's own clock. `tarn cut` is exact.

**Cost.** A dataset with steady additions that have no event time can no longer be pushed as of a time, an age or its rewind.
A job whose clock is ahead of every log node's no longer has a second of grace.

**Test.** `DoubtfulCutsTest.aMergeWithoutAnEventTimeNearTheTimeRefusesThePush` failed before.
`aPutFromJustBeforeTheTimeLiesBelowTheCut` was an expected failure, and now gives the log nodes a bound. `ClockErrorsTest`.

**Rerun of the first fix.** A copy of the script that takes the refusal passed at 0a32bc90, in one run. The refusal hides the
script's put, so the copy is as strict only together with its variant `PUTS=1`.

**Rerun.** A copy of its script that takes the refusal passes, also with puts alone.
