# H1860: a call for changes failed in a region that had just been cut off

**Found by** the recorded check. No release had it.

**How it showed.** Such a call failed with `UNAVAILABLE` after its whole 10 s, while gets were answered there. Later calls succeeded.

**Cause.** Once its own replicas lagged by 5 s, the client tried each replica abroad for 4 s before it took a lagging one at home.

**Fix.** The search abroad for a replica that keeps up gets half of the call's time.

**Test.** `ChangesTest.aRegionThatHasJustBeenCutOffAnswersWithItsLag` failed before the fix.
