# W814: a listener that blocked through a growth was told rows that were never written

**Found by** a tester, a model. 45 of 200 rows had an addition without their pushed row.

**Cause.** A round of calls keeps its `Serving`. Its replicas had meanwhile given up the keys that moved, so a moved key's delta was read over a base that lacked it.

**Fix.** `Serving.read` fails once the replica keeps fewer keys than that `Serving` expects. It looks after the read, so a growth that ends in between is seen too. The listener is then told of a swap.

**Cost.** One volatile read for each row that a listener is told. Gets don't pass there.

**Test.** `EmbeddedAnswersTest.aListenerThatBlocksThroughAGrowthIsToldOnlyWholeRows`, which failed before the fix.
