# W664: with one log node frozen, a put from before the as-of time hides the pushed row

**Found by** a tester, a model.

**Cause,** by reading. Without every log node's clock, a cut by time lies a whole second early.

**Open.** No fix has been tried.

**Test.** `OutagesIT.aCutByTimeIsNoEarlierForAFrozenLogNode`, which is expected to fail.
