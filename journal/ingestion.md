# Ingestion: fencing, yielding, and the cost of fsync and of a byte

Figures are single runs on a 32-vCPU virtual machine with one disk for all three regions. The final ones are among
[the figures of 0.1.0](figures-0.1.0.md).

## Fencing `tarn ingest`

A commit to the consumer group fences a member, but not the writes that it has yet to send. Recovery waited 10 s for
those. Reading the timeouts showed that no freeze was needed to break that: an append may wait 15 s for a broker and then
be retried for 15 s more.

| Option | Why not, or why |
|---|---|
| A longer wait | No wait covers a freeze |
| Kafka transactions | They fence, but their markers take offsets, and a cursor treats a gap as truncation |
| Source offsets in each write, and replicas keep the highest (as Venice keeps producers' state to drop duplicates) | That state must outlive trims. A replica that jumps to the trim mark lacks it, and would apply what the others drop |
| Check the time just before sending | The freeze can come after the check |
| **A window on the log's clock in each write** | The verdict follows from the record and its append time, so replicas keep no state and always agree. The writer gets the same time with its acknowledgement, so it never takes a dropped write for saved |

The window's end goes into the commit's note before the write, and the next writer's window starts 1 s after it. Both
are on the log's clock, which the writer asks for. `TopicFeedTest` lands the writes of dead processes at any later time; with the windows
ignored, keys go backward.

## Counting each message once

An addition can't be repeated as a put can. Each gets an id from its topic, group, partition and offset, and replicas
ignore a repeat for 10 minutes. For a run that comes back later:

| Option | Why not, or why |
|---|---|
| Sum a batch's additions, and write one for each key | A push's as-of time can fall between their event times |
| Keep the stream's offsets in the commit, to read back from | A commit's note has 4 KB, and a dataset thousands of partitions |
| Always read back, and use no id window | Every ingest would need the read right, and a checkpoint soon after a crash would stop it |
| **Send again within the id window; after it, find the batch's time in the log and read that** | The usual restart needs only the write right |

A request is a [sequence](write-order.md), so sending it again keeps each key's order.
`TopicFeedTest` crashes the feed at random for up to 20 minutes, and counts twice without the ids or without the look back.

## Making pushes yield

| Option | Why not, or why |
|---|---|
| Kafka's quotas | A fixed rate is too low on an idle night and too high on a slow link, and it comes in bursts |
| Brokers set aside for pushes | Leaves the links shared, and small clusters without it |
| The pusher probes the stream's delay | Needs a stream to write to, from every Spark executor |
| **The pusher watches its own delay, as LEDBAT does** | Any queue that it builds delays its own appends too. No coordination, and no setting |

The tolerated delay includes four times the lowest seen, since a far leader and the request ahead take several round
trips with nothing queued.
`PacerTest` checks that a modelled link stays full.

Replicas used to sync a base only at its seal, all at once. They now do so every 8 MiB. That was not measured alone.

## Who leads a push's log

Leaders went round all regions, so two thirds of a push crossed to a far leader, which sent it back to the pusher's region:
2.67 crossings a byte, where 2 will do. The pusher's region now leads. That leaves a small cluster one broker to talk to, and
a broker takes one request at a time from a connection, so a pusher opens four.

With 32 producers starting at once, a push hung for three minutes and failed. Each had two requests in flight. A broker
that learns of the new topic between them refuses the first and, knowing nothing of the producer, takes the second; the
first is then out of order for ever. Connections now have one request in flight. No test provokes this race.

## The cost of fsync per partition

The guess was that this would limit the stream. With 12 partitions it doesn't: at 150,000 updates a second the disk saw
5,000 flushes a second, the brokers used 2.6 cores, and a save's p99 was about 90 ms. Each producer keeps one request in
flight, so batches grow as the disk slows.

More partitions were tried only on a machine whose load average other work kept between 85 and 150, so the order of these
rows says more than their figures. Each is 5 s of 150,000 appends a second of 220 B straight to the log, run once.

| Partitions | Change | Save p50 / p99 |
|--:|---|--:|
| 12 | | 198 / 445 ms |
| 64 | | 511 / 843 ms |
| 256 | | Fell behind: 10.6 / 13.6 s |
| 256 | Sent in bursts every 200 ms, as a long linger would | Fell behind: 6.0 / 9.1 s |
| 256 | Four producers | Fell behind: 3.6 / 5.5 s |
| 256 | 16 replica fetchers and 32 I/O threads, for 8 and 16 | 427 / 655 ms |
| 256 | Those set back, and no `fsync`, which is no option | 21 / 49 ms |

The disk's flush rate fell to a quarter during the three rows that fell behind, so other work may explain them, and the
gain from more threads with them. The defaults were therefore left. Fewer log partitions than dataset partitions would
cut the cost at its root, but each leader would then read other partitions' records; that was not built.

## The stream on one core

A one-core server that takes 1,000 updates a second of 15 KB spent 12% of that core on them. An allocation profile showed 11
heap copies of each byte: Kafka's two, protobuf's, the entry's, a chunk that grew by doubling and was then trimmed, and all
of that again in compaction. These runs shared the machine with other work, so they compare only roughly.

| Step | Before | After | Kept |
|---|---|---|---|
| Parse records in place, size each chunk once, and reuse compaction's arrays | 165 MB/s allocated | Three copies of a byte, by the code | Yes |
| Gather 1 MiB for a fetch, where it was 256 KiB | The consumer took 3.9% of the core | 1.9 to 2.4% | Yes |
| Both | The feed took 12% | 9% | |
| Sleep briefly after each chunk and each 128 KiB of compaction | Reads stalled for 1 to 2 ms 74 times in 8 s, and for 2 to 4 ms 5 times | 49 and 11 times, the longer ones mostly for the compiler. It costs 0.9% of the core | Yes, on weak evidence: p99 didn't move beyond noise |
| Gather for 25 ms in place of 100, from 8 cores on | Readable at p99 86 to 147 ms, at 150,000 updates a second | 53 to 76 ms, with the steps above | Yes. It costs an idle server about 1% of a core |

Over a third of what is left is the kernel's: new pages of the page cache, syncing and deleting. Two ideas were not built.
Handing on slices of Kafka's buffer saves one copy, but a stalled partition would pin every fetch that it has a record in.
Reusing segment files saves the new pages, but a peer that is reading the old segment would find intact frames of other offsets.

## Where a push's CPU goes

First, what the kernel asks for a byte that must end up synced and mapped. A C program wrote 512 MiB to ext4 on Linux 7.3;
the figures are CPU nanoseconds a byte.

| Way of writing | Write and sync | Map, in huge pages | Together |
|---|--:|--:|--:|
| Blocks of about 512 KiB, as they come | 0.28 | 0.21 | 0.49 |
| **Aligned writes of 2 MiB** | 0.23 | 0.01 | 0.24 |
| The same after `fallocate`, which Java lacks | 0.17 | 0.01 | 0.19 |
| `O_DIRECT`, and read back | 0.02 | 0.29 | 0.31 |

Direct I/O looked twenty times cheaper until the read was counted: a page is zeroed whenever it enters the cache.

| Change | What it removed |
|---|---|
| Note each key's hash and size as its block arrives | The seal's read of the whole file. Hashes carried in blocks would save only the hashing, for 12 bytes a key in the log and on every disk, and would have to be trusted |
| Write the received array itself, in aligned pages | One copy, and the collapse into huge pages |
| Receive a large reply into one array, which the message keeps | Netty's growing buffer, and one of protobuf's two copies |
| Serve followers from the leader's recent blocks | A read of the file and its checksum, unless the collector was first |
| Let three blocks gather for a follower, and 1 MiB for a leader | Calls, which cost about as much as a block |
| Sync beside the appends | A stall every 8 MiB |

Together they took a push of 2 GiB from 395,000 keys of 256 B a server CPU-second to 580,000, and from 50 s to 37 and 39 s,
on the same machine. The time from the log having it until it is served fell from 13.6 s to 1.5 s. Without the seal's read, a
byte that the disk damages is found by a read or the scrub, as it is after the seal.

That is still half of Valkey, and the cost hardly depends on the number of keys: 5 to 7 ns a byte at all three sizes.
`perf` over whole cores, on nine servers through a push of 768 MiB of 15 KB values, with other work on the machine:

| | Share of the servers' time |
|---|--:|
| The kernel zeroing new pages for the page cache | 25% |
| The same in the threads that receive, presumably for their growing heaps and buffers | 17% |
| The rest of the kernel: sockets, copies, wake-ups | 21% |
| Java, the feed's idle polls and heartbeats included | 28% |
| The JVM and the C library, over half of it the compilers | 9% |

Zeroing a page of the cache cost 1.2 ns a byte there, five times the whole of the C program's write. The likely reason is
that a virtual machine's host must first back memory that the guest has not used lately. Whether huge pages make that worse
was not tested. A profiler inside the JVM showed under a third of it, and missed a third of the servers' time, which misled
us for some time. Without any zeroing the cost would be 2.9 ns a byte, and twice Valkey at 256 B needs 1.6. What is left to try:
pooled receive buffers, `sendfile` between peers, and a heap that doesn't shrink between pushes.

## The rate of `tarn ingest`

The target is 150,000 small JSON messages a second on four cores. `trials/ingest-rate.sh` fed 2 million from four partitions into one region, with the cluster on two shared cores and the feed on four, one of them the same. Start-up, which took 6 s, is left out. One run each, the first on a colder cluster.

| Messages in a batch | A second | The process's µs of CPU a message |
|---|--:|--:|
| 10,000 | 62,000 | 16 |
| 100,000 | 86,000 | 18 |

A feed reads nothing while it announces a batch and waits for its save, so a larger batch shares those waits. Across regions that should matter more, but it wasn't measured. A fixed large batch could outlast the consumer's five minutes
under a write quota, and then be sent again for ever. So `BatchLimit` doubles it up to 80,000 while saves take under 2 s. That form was tested, and not timed.

**One thread stands in the way.** It has 72% of the samples, and no hot spot: decoding 41% of its time, encoding and queueing the writes 23%, the check for moved keys 9%, polling 9% and marks 5%. Decoding depends on what earlier
messages showed of keys and schemas, so it can't simply be spread over threads. Several processes share a topic's partitions already, so two should reach the target. That was not run either.
