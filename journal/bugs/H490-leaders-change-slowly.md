# H490: a change of many leaders stalled saves on a slow disk

**Found by** the drill on separate machines, with one log node a region and about 700 partitions on each. One node's disk was slow. When it got its leaders back, saves stalled for 7 s. After a region died they
took 10 s to resume. Half a minute later leaders went back to the slow node again: 1,098 writes failed, lag reached 19 s, and Fresh broke.

**Causes.**

1. Kafka lists each log's epochs in a file, which it replaces with two syncs. A new leader does that for one partition after another on the one thread that applies the metadata, even for finished pushes.
2. A follower does the same at each partition's first record of the epoch, while its fetcher's other partitions wait.
3. The supervisor handed back up to 5,000 leaders at once, even to a node that it knew to be slow but could not bench.

**Fix.** `NewEpoch` lists the epoch in memory, and writes the file on the threads that sync side by side. A record still isn't appended until its epoch is on disk. A finished push gets no record, so it costs no sync. An epoch without
records needn't be on disk, since Kafka drops it at a start anyway. `FollowerThread` writes all new epochs of an answer together. Leaders return 64 a second to each node, streams first, and not to a suspect.

**Not chosen.** Writing the file with the log's next sync would spare a wait. But a clean stop or a new segment could then leave records whose epoch isn't listed, and a copy would later be cut at the wrong place.

**Measured** with `trials/LogCost.java ... 600 moves` under `trials/slow-sync.c`, which adds 10 ms to each sync. Three log nodes hold a stream and two pushes of 600 partitions, and take 300 writes a second. Both builds ran side by side on four shared cores.

| The slowest save | Before | After |
|---|--:|--:|
| About 1,000 leaders move to one node; two runs | Writes failed in both | 1.0 and 0.6 s |
| That node is then killed; one run | Writes failed | 4.0 s, of which Kafka needs 3 to give it up |

The three changes were not measured apart.

**Tests.** `KafkaLogIT.aNewEpochIsSyncedAsideAndBeforeItsFirstRecord` and `LeadersTest`.

## A node that is short of CPU

In that drill, 40 to 50% of the slow node's time was stolen too. `trials/StarvedLogNode.java` stops one of three log nodes for a share of every 100 ms, under 200 writes a second to 300 partitions.
In one run on four cores of its own, with 40 s for each row, no write failed. So the stall didn't recur, though the drill had over twice the partitions, and far regions.

| Time stolen | The slowest save |
|---|---|
| 50% | 0.3 s |
| 90% | 2.1 s. The supervisor then benched the node, since its syncs looked slow, and saves took under 0.1 s |
| 50%, with another region killed while the node was benched | 3.9 s for the failover, and then 0.5 s |

A second run had the drill's 700 partitions, and no write failed either. With 50% stolen the slowest save took 0.2 s, and 3.6 s when another region was then killed. It had no far regions, since the machine's kernel lacks `netem`, and no slow disk.
So the stall is still not shown to be gone. `HeavyBugsIT.aLogNodeThatIsShortOfCpuFailsNoWrite` runs this trial, and may fail.
