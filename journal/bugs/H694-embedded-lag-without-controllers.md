# H694: an embedded reader's lag grew while only the controllers were down

**Found by** a tester, a model.

**Cause.** The reader went by the freshness of the whole control state, and not by the servers' proof that no dataset has changed.

**Fix.** It takes that proof, as servers do.

**What is left.** Controllers that are frozen, and not dead, each cost the client a poll's timeout, since `StateFollower` leaves any source whose whole state is stale. The tester's script then
gave a lag of 9.4 s, where it gave 13 s and growing before. Staying with a server that has the proof should end that, and was not tried. `OutagesIT` has an expected failure for it.

**Cost.** None.

**Test.** `EmbeddedAnswersIT.itsLagStaysLowWhileOnlyTheControllersAreDown`, which failed before the fix.
