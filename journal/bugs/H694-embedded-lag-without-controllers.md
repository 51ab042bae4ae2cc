# H694: an embedded reader's lag grew while only the controllers were down

**Found by** a tester, a model.

**Cause.** The reader went by the freshness of the whole control state, and not by the servers' proof that no dataset has changed.

**Fix.** It takes that proof, as servers do.

**Cost.** None.

**Test.** `EmbeddedAnswersIT.itsLagStaysLowWhileOnlyTheControllersAreDown`, which failed before the fix.
