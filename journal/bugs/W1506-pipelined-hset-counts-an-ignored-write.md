# W1506: a pipelined `HSET` miscounted after a write that an ordered dataset ignored

**Found by** a tester, a model.

**How it showed.** Over `{"ts": 10}`, a pipeline of `HSET k ts 1 a 1` and `HSET k ts 11 a 2` answered 0 for the second, though it added `a`.

**Cause.** The gateway applied the connection's own writes to its copy of the row as if each had counted.

**Fix.** [Replicas give the counts](../redis-counts.md), and the gateway's copy of their rules is gone.

**Tests.** `RedisCountsIT.aPipelineCountsAsItsCommandsDoOneByOne`, and `UserSchedulesTest.everyCountIsTheOracles`.
