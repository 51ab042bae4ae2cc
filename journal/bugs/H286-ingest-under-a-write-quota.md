# H286: `ingest` never got past a batch under a write quota

**Found by** a tester, a model, before any release had write quotas. A backlog of 30 s of the quota was still being written after 145 s.

**Cause.** A request that the log took only in part was sent again whole. Its repeats used up the quota each time, before the rest had its turn.

**Fix.** `DatasetSink` leaves out what is known to be saved. That keeps each key's order, since a sequence saves no write without the earlier ones of its key.

**Options.** Smaller requests would only have moved the limit to a lower quota.

**Test.** `IngestIT.aBatchFarAboveAWriteQuotasBurstGetsThroughAndCountsOnce`. Spark's sink waits for room, and goes on after its last saved megabyte. It was not run under a quota.
