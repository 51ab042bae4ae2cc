# H32: with the controllers down, one write with an id stalls its dataset's others

**Found by** a tester, a model: report clients.md.

**How it showed.** Plain writes waited 29.5 s behind the dataset's first write with an id, though they need only the log.

**Cause, as reported.** `WriteQueue.decide` waits for an unprepared first batch with no regard to `PATIENCE_MS`, until its
command times out.

**Open.** No fix has been tried.

**Test.** `WriteStallTest.aFirstIdThatNoControllerTakesHoldsUpNoOtherWriteForLong` is expected to fail.
