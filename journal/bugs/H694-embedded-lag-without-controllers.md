# H694: an embedded reader's lag grew while only the controllers were down

**Found by** a tester, a model.

**Cause.** The reader went by the freshness of the whole control state, and not by the servers' proof that no dataset has changed.

**Fix.** It takes that proof, as servers do.

**Frozen controllers** each cost the client a poll's timeout, since `StateFollower` left any source whose whole state was stale. The tester's script then
gave a lag of 9.4 s. A client now stays with a server that has the proof, and asks the other sources beside its poll. `OutagesIT.anEmbeddedReadersLagStaysLowWhileTheControllersAreFrozen` tests that.

**Cost.** None.

**Test.** `EmbeddedAnswersIT.itsLagStaysLowWhileOnlyTheControllersAreDown`, which failed before the fix.
