# Who counts Redis's writes

## The problem

`HSET`, `HDEL` and `DEL` reply with what the key had just before their write. In 0.5.0 the gateway worked that out: it appended a heartbeat, read the row there, wrote, read the log in between, and
applied those records by its own copy of the replicas' rules. The copy gave up beside any write with an id, a mark, a label, an event time or an order ([H1386](bugs/H1386-counts-beside-writes-with-ids.md)), and
took the connection's own late writes as applied ([W1506](bugs/W1506-pipelined-hset-counts-an-ignored-write.md)). `tarn explain` had a third copy.

A replica has the rules, but only the state at its present position. The question is how it comes to know the state just before one offset, at no cost to reads and plain writes.

## Options

Only the last was built. The others fell on reading the code.

| Option | Why not |
|---|---|
| Reply with the number of keys or fields named | Programs use `DEL`'s 1 as "I removed it". It breaks a documented use |
| Every replica keeps what each recent write found | It costs every write a look-up in the base |
| The record asks for a count, and the leader notes it | Followers never see records. A leader that dies between feeding them and answering takes the count with it, and other regions may serve another version |
| The request travels in the chunk, to all replicas | A delete's entry has no room, so it needs a new format. An entry of its own is never compacted. Nine replicas would read cold rows on the stream's thread |
| The replica replays its own files between two positions | Compaction drops a busy key's entries within 256 KiB, and the scan grows with the partition's traffic |
| The leader refuses the write if the key has changed | A far gateway would starve on a busy key |
| **Replicas watch the keys before the write, and are asked after it** | Chosen. It takes a round trip within the region, where the heartbeat took one between regions |

A watch needs no change to the log, the chunks or the control state, and so no format. A server of 0.5.0 refuses the call, and the gateway then saves the write and answers `OUTCOME_UNKNOWN`.

## What shaped it

- **The stream's thread only queues entries.** Evaluating there was simpler, but a plain write of a watched key would have paid for a merge, and a follower would have needed schemas. With no watch open, a chunk costs one test of an empty map.
- **Watchers of a key share one replay.** With a replay for each, 200 connections on ten keys would each go through all the others' writes.
- **Rows are hollowed.** A count needs only which fields are null, and the order. Large values become small stand-ins, and the real merge then runs on those. Reading nullness from the delta alone would have been one more copy of the rules for defaults and renames.
- **The watch takes no lock.** It is registered first and reads the row second, and chunks are queued after they are folded. So an entry is in the row, in the queue or in both, and its offset tells which.
- **All of the region's replicas watch, and at least two.** That triples the replay, and lets a count outlast a leader's death with no protocol for it.
- **A plain put or delete has no clock,** so expiry is judged at the end of its chunk. That moment lies between the command and its reply.

`tarn explain` can't ask a replica, whose store lacks writes that were replaced, fenced or kept out by a mark. It feeds the log to a real `StreamWriter` on a temporary store, for one key, and replays the entries by the same `LayerRules` as the fold.
It now checks every record of the partition as a leader does. That cost was not measured.

## Measurements

`trials/time-redis-counts.py`, on one region of three servers and four partitions. All nodes and the client shared four cores of a busy machine. Each range is of three rounds on one cluster, after a warm-up, and every count was checked.

| | 0.5.0 | Watches |
|---|--:|--:|
| A pipeline of 1,000 `HSET`s, median | 149 to 180 ms | 114 to 129 ms |
| The same of `DEL` | 131 to 139 ms | 109 to 114 ms |
| The same of `HMSET`, which has no count | 106 to 118 ms | 101 to 105 ms |
| One `DEL` | 129 to 133 ms | 64 to 65 ms |
| One `HSET` | 28 to 47 ms | 21 to 64 ms |
| One `HMSET` | 56 to 57 ms | 54 to 63 ms |
| 50 connections on ten keys | 10,800 to 13,400 a second | 21,200 to 22,500 a second |

The lone commands ran in turn, and their times fall into steps whose cause I didn't look for. So only the pipelines and the crowd compare well. Reads weren't timed, since no line of their path changed.

In the simulation, 40 schedules gave 2,787 counts that matched the oracle, 1,301 of them during or after faults. Three watches or counts failed there, and none before a fault.

## What remains

`View.Fields.hiddenToo` serves only gateways of 0.5.0 during the upgrade, and can go with the next release.
