# H1386: a Redis count fails with no fault, beside another writer's write with an id

**Found by** the independent check, which a model ran. Seven Redis writes of a calm run got `OUTCOME_UNKNOWN`, with the text that the write is saved but its count isn't known.

**Cause.** A count applies the writes that came between its read and its own write ([W657](W657-redis-counts.md)). Only a replica knows whether such a write counts if it has an id, a feed's mark, a label, an event time or an order. The gateway doesn't guess.

**Open.** No data is lost, and no count is wrong. An exact count needs a replica's verdict on each such write, which replicas don't keep. That was not built. `SET` and `HMSET` have no count, and so avoid it.

**Test.** `RedisCountsTest.aCountIsToldAfterAWriteWithAnId` is expected to fail. A fix would also have to change `aCountThatDependsOnWhetherAWriteWasARepeatIsNotGuessed`, which demands today's reply.
