# H1386: a Redis count fails with no fault, beside another writer's write with an id

**Found by** the independent check, which a model ran. Seven Redis writes of a calm run got `OUTCOME_UNKNOWN`, with the text that the write is saved but its count isn't known.

**Cause.** A count applied the writes that came between its read and its own write ([W657](W657-redis-counts.md)). Only a replica knows whether such a write counts if it has an id, a feed's mark, a label, an event time or an order.

**Fix.** [Replicas give the counts](../redis-counts.md).

**Tests.** `RedisCountsIT.countsAreExactBesideWritesThatReplicasIgnore`, and `UserSchedulesTest.everyCountIsTheOracles`. They replace an expected failure that ran over a stand-in for the replicas.
