# H889: an ordered dataset's first plain put needed the controllers

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** With all controllers frozen, a put failed in a dataset that only a feed had written.

**Cause.** The first fix of S612 recorded every such writer before its first write.

**Fix.** A client now asks only while a Kafka topic is recorded as the only writer. Datasets with pushes, with other feeds or from before the upgrade need nothing.

**Limits.** In that one case the put still waits, since a late tombstone could delete a row that went ahead unrecorded. The manual says so.

**Cost.** None.

**Test.** `OutagesIT.anOrderedDatasetsFirstPlainPutNeedsNoController`, which was an expected failure.

## The cure in 0.6.0

Nothing records a topic as the only writer any more (`../tombstones.md`), so that case is gone too. `WriteStallTest.aPutBesideATopicThatWasTheOnlyWriterNeedsNoController` was its expected failure, and passes.
