# H882: a merging feed stopped at a transaction's marker

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** A feed that was caught up stopped on a compacted topic from which nothing was gone.

**Cause.** A consumer hides markers and aborted messages, so the fix of W646 took them for dropped ones.

**Fix.** Before it stops at a hole, the feed fetches the stored batches, and goes on if they have a record for every offset. That holds for the check of tombstones too.

**Cost.** A merging feed of a transactional topic that may be compacted fetches its bytes twice. This uses classes of Kafka's client that are not public API.

**Test.** `CompactionTest.storedBatchesTellMarkersFromWhatCompactionHasDropped` and `rowsThatAddOrMergeNeedEveryMessage`. `IngestRulesIT` runs the fetch against a broker.
