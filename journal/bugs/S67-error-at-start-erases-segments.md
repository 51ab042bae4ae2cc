# S67: an I/O error at a log node's start erased saved records

**Found by** a reviewer, a model, that compared Tarn's assumptions with Kafka's source and its later fixes.

**How it showed.** The three log nodes were killed, and each met one `EIO` as it started. The saved records of that partition were gone from all
three disks. With the error on one node alone, that node led with its empty copy, and the dataset's replicas halted in all regions.

**Cause.** Kafka 4.4.0 takes any `IOException` during a segment's recovery for corruption, and empties the segment (KAFKA-21629). Writing its note of the producers
is part of that recovery. Tarn has each copy's last segment recovered at every start, after the guard has judged the copy whole, and never looked again.

Reading the same code for the rest of this kind found five more ways.

| Where | What an I/O error did |
|---|---|
| The metadata log | Kafka recovers all of it at every start, through the same `catch`. A voter then voted on an empty log |
| A read that ends early or gives wrong bytes once | Kafka takes it for a torn write, and cuts the segment there |
| A log that fails to open | Kafka leaves it out and goes on, until another thread ends the process. The inventory could drop the copy meanwhile |
| A file that can't be looked at | Kafka takes it for missing. It then opens the log without that segment, begins it anew, or sets it aside as a stray for lack of a topic id |
| Tarn's own inspection | A copy that couldn't be read counted as lacking until the next start, so three such nodes waited for each other. A failed read of the ballot marked the disk as lost for good |

**Options.**

| Option | Why not, or why |
|---|---|
| Kafka 4.4.1 | It has the fix for the `catch`, but Maven Central has no such release yet |
| A mended copy of Kafka's class | Tarn carries no code of others |
| Claim a clean stop and delete the last index, so that Kafka recovers outside the `catch` | It works only for partitions. The metadata log's arguments are constants |
| Copy the files first, and put them back | It needs a segment's space for each copy, on a disk that may be full, and a crash in between needs a recovery of its own |
| Rewrite the class as it loads | It fails if anything has loaded the class before, as in a test's JVM |
| **Throw from the log call that precedes each cut** | Chosen, as `RecoveryVeto`. It is the only call between Kafka's decision and the cut, in both kinds of log |

[whole-disks.md](../whole-disks.md) rejected a log filter for truncations, since it rests on a message's text and on a level. A turbo filter runs before
the level is looked at, and a test pins the texts. Kafka may still drop a torn write, but only bytes that Tarn's own reader can't read either.

**The second look** doesn't depend on the filter. Before the broker leads or follows, each copy must be open with its topic's id, all its segments, and the range that the inventory lists and the inspection
found. The first draft compared only the ends, which misses a hidden older segment. A voter's metadata log must reach the stamp's offset before it votes. Otherwise the node ends, and its next start repairs the copy from the others. So one damaged copy can't lead.
A copy that seemed to lack files is inspected again while the node waits, and a disk counts as lost only if two readings say so.

**Cost.** A node ends on a passing error, and must be started again. The filter is in place only while Kafka opens its logs.

**On real processes.** The reproduction loses a partition on 0.3.0. It now loses nothing with the error on all three nodes, with three errors on one, or with really full disks, in one run each.
In 42 more starts of all three nodes, each node had one file call fail at random, of about the first 900 in Kafka's folder. No stream's segment got shorter, and writes went on afterwards.

**The ballot.** Kafka also takes a ballot file that it can't `stat` for a missing one, and replaces it at once. The node could then vote twice in one epoch.
A look beforehand would miss an error that passes, and a look afterwards comes too late. So `GuardedQuorum` wraps Kafka's store of the ballot, and ends the start
if that finds none and the system doesn't say that the file is absent. Tarn's own check of the disk made the same mistake, and now counts such a ballot as unreadable.
Two cases of `GuardedQuorumTest` failed before. They make `stat` fail with a link to itself; no error was injected on real processes.

**Tests.** `RecoveryVetoTest`, and two cases in `DamageIT`. They put a folder where Kafka writes its note, which needs no injected system call.
`aCopyThatKafkaHasEmptiedIsNoticed` runs without the veto, so it shows Kafka's fault, and will fail once Kafka has mended it.

On 9 January 2027, a request to Maven Central for `kafka-clients` 4.4.1 found nothing.
