# W657: Redis counts were wrong in pipelines, and for changes at once

**Found by** a tester, a model.

**How it showed.** Two connections that deleted one key both got 1, for 30 of 30 keys. Two `HSET`s of a new row counted 1 and 1 in a pipeline, but 1 and 0 one by one.

**Cause.** A count comes from a read before the write. A row that a pipeline had started was taken to lack its defaults.

**Fix.** Such a row has its defaults. A command knows the log positions of the heartbeat before its read, and of its own writes. If other records lie in between, the gateway reads them from the log, and applies
those of the command's keys before it counts. So counts follow the log's order across gateways and protocols. This replaced claims on keys, which covered only the counting commands of one gateway.

Only a replica knows whether a write with an id, a feed's mark, a label, an event time or an order counts. If such a write would change the count, the reply is `OUTCOME_UNKNOWN`, and says that the command's own write is saved.

A tester later noticed that a pipeline took a field that `HSET` had set to null for one with a value. Own and rival sets now go through the same code.

Another tester, also a model, broke the first form of this fix in two ways (W1217). An `HDEL` that had found no row was applied to the row that a later write started, and a rival's set was taken to start a row that still lacked a required field.
The first is now skipped by the read's position (`RedisCountsTest.aCountHasTheWritesThatCameJustBeforeItsRead`), and the second has [its own entry](W1217-counts-of-an-unfinished-row.md).

That tester also had 200 connections pipeline `HSET`s of ten keys, and a third got `OUTCOME_UNKNOWN` (H1218). Each connection parsed and kept every rival. Now a record is parsed once, and `RivalLine` joins the rivals between two own writes (`theRivalsOfABusyKeyAreJoined`). In one rerun none of 68,000 failed, and exactly ten counted 1.

| Option | Why not |
|---|---|
| The replica reports what the key had before | Every replica would keep that answer for each recent write, on the path of all writes |
| The leader refuses the write if the key has changed | It needs a verdict for each record, and a far gateway would starve on a busy key |

**Cost.** While a gateway counts in a busy partition, it reads nearly all of that partition's stream. In one run of three regions on three busy cores, a lone command's median was 211 ms. With three gateways at one key it was 406 ms, and the longest took 6.7 s.

**Tests.** `RedisCountsTest`, whose `soItIsAtTwoGateways` was an expected failure, and `RedisClientsIT.connectionsThatRaceCountEachChangeOnce`.
On real processes, `trials/W657-counts-at-two-gateways.py` counted each of 60 changes once.
With nine connections at three gateways on five keys, and a log node paused for 25 s, none of 1,567 commands failed, and each key was counted as made exactly as often as it was counted as deleted.

**Since 0.6.0** [replicas give the counts](../redis-counts.md), and the cases above are in `RedisCountsIT`.
