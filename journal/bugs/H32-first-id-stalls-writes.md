# H32: with the controllers down, one write with an id stalls its dataset's others

**Found by** a tester, a model.

**How it showed.** Plain writes waited 29.5 s behind the dataset's first write with an id, though they need only the log.

**Cause.** `WriteQueue.decide` waits for an unprepared first batch with no regard to `PATIENCE_MS`, until its
command times out.

**Fix.** A batch that still needs a controller after the queue's 10 s is refused, if batches that need only the log wait
behind it. Alone it waits its 30 s as before.

Batches of other keys now pass it ([H692](H692-first-id-holds-up-plain-writes.md)).

**Cost.** Plain writes of the same keys still wait behind such a batch in the first 10 s of the controllers' outage, which outlasts a failover.
At first each such batch had its own 10 s, so a steady writer of ids delayed all others for the whole outage.

**Test.** `WriteStallTest.aFirstIdThatNoControllerTakesHoldsUpNoOtherWriteForLong`, and `onceTheControllersHaveBeenAwayForThatLongItHoldsUpNoneAtAll`.
Both failed before.
The tester's script no longer shows it.
