# W657: Redis counts were wrong in pipelines, and for changes at once

**Found by** a tester, a model.

**How it showed.** Two connections that deleted one key both got 1, for 30 of 30 keys. Two `HSET`s of a new row counted 1 and 1 in a pipeline, but 1 and 0 one by one.

**Cause.** A count comes from a read before the write. A row that a pipeline had started was taken to lack its defaults.

**Fix.** Such a row has its defaults. A command whose count isn't zero claims its keys in `CountClaims`, and reads again if another connection has claimed one meanwhile. Taking turns at each key would have let a busy key take only a few writes a second.

**Cost.** More reads, and only where two commands would count the same key.

**What remains.** Commands at two gateways can still both count one change, and a count can miss a `SET` or an HTTP write that comes in between. A fix is possible, but none has been built:

| Option | What it needs |
|---|---|
| The replica that applies the write reports what the key had before | A new call, and replicas that keep that answer for each recent write |
| The gateway reads the log between its heartbeat and its write | Each gateway follows the partitions that it counts in, and repeats the servers' rules on ids, labels and order |
| The leader refuses the write if the key has changed since the read | A verdict for each record in place of each batch, and a way to keep a pipeline's order when one write goes again |

**Test.** `RedisCountsTest`, whose `soItIsAtTwoGateways` is an expected failure.
