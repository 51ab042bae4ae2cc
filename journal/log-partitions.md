# What a partition costs a log node

## The problem

A push into 1,024 partitions went at about 35 MB/s on a quiet machine's disk, against 130 into 12. On five shared cores it was 3.6 against 52, and saves beside it took 2 s
at p99. A local cluster couldn't create 7,500 partitions: copies fell out of sync, and the quorum drowned in the changes.

## The roofline

The bytes are the same, so what remains is by the partition.

- **Syncs.** The shared virtual disk did 1,000 to 2,200 a second from 64 threads, whether each had 4 or 400 KB. 256 threads gained little, and starting
  all writes first with `sync_file_range` lost. So 150 MB/s on three nodes needs runs of about 300 KB. A new log also took five syncs of its own.
- **Visits.** A partition's objects in Kafka are scattered, so each visit costs 1 to 5 µs of cache misses. Ten fetches a second from each of five readers
  is then a tenth of a core for each 1,000 partitions, for every time that a fetch visits them.

## What the profiles showed

| Cost | Share | Change |
|---|---|---|
| A waiting fetch looked at all its partitions whenever one moved, and read them all twice | Half of the leader in a push | `WaitingFetches` reads only those that moved |
| The scrub read each whole index, 2 MiB of zeros, every ten seconds | 19% of an idle node, and most of its garbage | It reads the entries, and opening a segment counts as 256 KiB of its rate |
| The stamp, the vitals and the watch for losses walked all copies 2 to 5 times a second | 22% of an idle node | Lists are kept until the metadata changes, and `WalkPace` spaces the walks |
| Each new log parsed its topic's settings, walked all its topic's partitions, and registered a dozen JMX beans | A third of making logs | Once for a topic, and no beans |
| The metadata loader waited for each leader's list of epochs to be synced. A follower synced its own one by one, under its fetcher's lock | | Epoch 0 is listed in memory, and written by the log's first sync |
| The first entry of an index brought all its 1 MiB into memory, on a disk that reads 8 MiB ahead | By reading | A push's indexes are 64 KiB |
| A leader's four request threads waited for a push's syncs, which could also take all 64 sync threads | Probably the saves of 2 s | No request thread waits, and pushes get 40 threads |
| A task sent blocks of one value for as long as its window had room | | It waits for a run of 256 KiB, or a full buffer |

## Each step

On five shared cores with the quick compiler, all eleven nodes, and one disk. Single runs; the cores were full.

| Code | Push into 1,024 partitions, MB/s |
|---|--:|
| Before | 3.6 |
| Kept lists, settings once, no beans, small indexes, followers pausing 40 µs a partition between fetches | 3.7 |
| A wide fetch rests after each look (`trials/resting-fetches.patch`), long runs, and tasks of 32 partitions | About 25 in its first seconds |

Resting kept Kafka's logic and bounded the square, but reading all partitions was then over a quarter of the leader. So `WaitingFetches` now remembers that a reader has
all there is, until Kafka says that the partition has moved. The other changes were not timed one by one.

| With all changes, on one disk | 12 partitions | 1,024 | Times as long |
|---|--:|--:|--:|
| 2 GB in tasks of 32 partitions, until saved in three far regions; a quiet 32-core virtual machine | 168 MB/s | 132 MB/s | 1.27 |
| `tarn push` of 750 MB until served; one region on five shared cores, twice | 14.6 s | 18.5 and 19.2 s | 1.3 |

Three log nodes on five shared cores created 2,000 partitions in 9 s, and took a small push into them in 17 s.

## Why the remembered answer is safe

Only an empty answer is remembered, for the same question from the same reader, and only when the reader stands at the saved end. So it can't save a record or hide one for
longer than its time, even if Kafka failed to announce a move. The cost is that a leader hears of an idle follower up to 0.9 s late, of the 5 s after which it falls out of sync.

## Wrong guesses

- That the walks and the making of logs held the push back. Removing them changed nothing. They mattered only for idling.
- That half a second was long enough to remember an answer. Idle readers wait for longer than that, so every read missed, and a node with 2,000 partitions idled at 40% of a core.
- That the benchmark's tasks were like Spark's. Each wrote all partitions from a small buffer, so its runs were 24 to 100 KB. The connector shuffles rows so that a task has at most 32 partitions,
  and `tarn push` shares one large buffer. `--shuffled` now does as Spark does. Tasks that each write a thousand partitions remain bound by the disk's syncs.

## Not built

- **One `syncfs` for many logs** would make the syncs' number irrelevant, but waits for every other writer on the file system. **A shared write-ahead log** would write each byte twice.
- **Fewer partitions in a push's topic** than in its dataset would have each server read rows that it throws away.
- **Making a topic in steps** would keep the metadata loader free, which now makes no other change for some seconds for each thousand new logs. It would cost several round trips a step. A node of a real cluster gets about 250.
- **Never syncing the first epoch's file.** A start can list the epochs again, but only from the last segment.

## Making a topic's logs in steps

While a node made 2,000 logs, its proofs of a stream's end grew 4.1 to 6.1 s old (`trials/LogCost.java`: three log nodes and their clients on four shared cores, quick compiler).

| Option | Oldest proof | From creation until all is read |
|---|--:|--:|
| All at once on Kafka's metadata thread; three topics | 4.1 to 6.1 s | 6.2 to 8.5 s |
| In steps of 32 on another thread, each started at once; twelve topics | 0.4 to 1.2 s | 10 to 30 s |
| Logs made in steps of 32, and then started 512 at a time (`trials/new-copies-in-steps.patch`) | Not run | Not run |
| A second reader of the metadata for proofs, `LatestMetadata` (chosen). With 600 partitions and syncs of 10 ms, twice | 1.4 and 1.8 s, against 6.4 and 8.6 | 10.1 and 12.1 s, against 9.6 and 12.1 |

Steps were expected to be free. But Kafka reads its list of all partitions' saved ends at each change, which was a fifth of the thread's time, and the partitions that had started
took CPU for fetches while the rest were made. Steps would also let a failover pass a creation. A real node makes about 250 logs for a push, so that gains about a second, and rarely.

An idle node with 2,000 partitions still took 0.3 of a core there, and 0.55 with 60 lone writes a second. Three fifths to two thirds of that is fetches, which name every partition. No method stood out.

## Saves on separate machines, in release 0.2.0

These are single runs of 25 to 45 s on nine virtual machines of four cores, with disks of 3,000 IOPS and 30, 50 and 80 ms
between regions. 96 writers append 1,250 records a second to each log node, evenly over datasets of 12 partitions. No server
reads them.

| Datasets | Record | Save p50 | Save p99 |
|---|---|---|---|
| 10 | 15 KB | 0.21–0.27 s | 0.40–0.55 s |
| 200 | 1 KB | 0.21–0.26 s | 0.41–0.54 s |
| 200 | 15 KB | 0.48–0.60 s | 1.6–2.2 s, which **misses** the target of 1 s |
