# What a streamed write costs its writer

## The problem

At 190,000 puts of 200 bytes a second, 32 of a writer's 56 CPU-seconds a GB were garbage collection. Short-lived garbage is cheap. But a write lives
until its save, a few hundred milliseconds between regions, so each young collection copied some 50,000 of them. Each was held three times: as the
caller's `Write`, as the encoded record, and in Kafka's buffer. Seven futures and their links waited on each.

## Options

| Option | |
|---|---|
| Many writes in one log record | The largest gain, as Kafka's cost is by the record. But offsets are the order of writes in sessions, cuts and stores, so it is a new stream format. Not built |
| Tarn's own producer | It would have to repeat Kafka's idempotent retries. Not built |
| Let go of what was sent (chosen) | |

`EncodedWrites` keeps only keys and windows once a record is handed over, and `Appender` drops its value once Kafka has copied it. One counter
for the batch replaces four futures for each write. The appender's thread takes records that come within a millisecond together, where it was woken for each.

## Result

`trials/Writes.java` sends 150,000 puts of 200 bytes a second to one region on the same five shared cores, with G1 and 4 GB. Two runs each.

| Writes a call | CPU a write, before | After | Bytes allocated, before | After |
|--:|--:|--:|--:|--:|
| 1 | 9.8 and 8.3 µs | 7.2 and 5.6 µs | 5,400 | 3,400 to 3,800 |
| 200 | 7.0 and 6.1 µs | 5.9 and 5.8 µs | 2,900 | 2,600 |

There a save takes 4 ms, so nothing survives, and the collector takes 2% before and after. That run could not show the gain that was sought.

With regions 30 to 80 ms apart, saves of 370 ms and 50,000 single puts a second, the new code took 9.4 and 10.4 µs a write, of which the collector had 19% and 4%.
The old client failed to start against that cluster, for a reason that was not looked into, so there is no figure from before.

## 150,000 a second between regions was missed

`tarn bench bulk --only stream` sends single puts of 200 bytes through one client, into 12 partitions without a home region. In one run on a 32-core virtual machine, whose host
withheld a tenth of the CPU time used, it saved only 13,000 to 58,000 a second within each window. Save p99 was about 9 s, and saved writes were readable everywhere within 0.3 s at p99.

The limit seems to be the client. Log nodes used 0.6 of a core and a server 0.8, while the writing process used 4.8: 1.5 in young collections, and 0.8 in Kafka's one sending thread. The
load starts at its full rate in a cold process. A guess is that `WriteQueue` then fills, and never recovers, since a backlog is sent by one thread and survives every collection. Several clients, or batches, were not tried there.

With values of 15 KB at 4,000 a second, beside reads and a push, save p99 was 2.5 s in the window of the push and 0.57 s in the next. They were readable within 0.55 s.

## Joining single writes

The guess was right, and a profile showed why. At 70,000 a second on five shared cores the collector had 60% of the writer. A write that was sent still kept about 38 objects, and
one that waited about 27, of which a full queue holds over a million. A cold start or a failover builds that backlog. The collector then takes the time in which it could be sent.

The roofline is Kafka's one sending thread, which runs each write's callback: at 2 to 3 µs that is over 300,000 a second.

| Change | Objects that it takes from a write in flight, by reading |
|---|--:|
| `Gatherer` joins the single writes of a millisecond into one batch, above 4,000 a second | 11, and 20 from one that waits |
| `Log.appendAll` tells one listener of each append, with no chain of futures | 9 |
| `KeyTurns` indexes plain writes by key only once a sequence writes too | 4 |

They were not timed one by one. Kafka's five objects and the caller's own remain. Each joined write still completes by itself, so a slow partition delays no other. Writes in a session, with an event time or of over 2 KiB
are not joined. The cost is up to a millisecond more for a save. A shorter queue would also have ended the collapse, but it is what carries a writer through a failover.

`tarn bench bulk --only stream --seconds 30`, on a quiet 32-core virtual machine, three runs of each in turn. One client sends 150,000 puts of 200 bytes a second, beside reads and a push.

| | Save p99 in the worst window | Readable everywhere, p99 | Kept up |
|---|--:|--:|---|
| Before | 4.6, 2.1 and 4.9 s | 0.36 to 0.46 s | In one run of three |
| After | 0.61, 0.59 and 0.54 s | 0.28 to 0.36 s | In all three, with no failure |

The host withheld about 7% of the CPU time in the last run of each, and some in the second run after. The runs before were cut off at 70 s, so their figures are the windows' as they ended.
The earlier 58,000 was thus partly that day's host. On five cores for all eleven nodes, 150,000 still collapses.
