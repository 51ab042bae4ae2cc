# Ingestion: fencing, yielding and the cost of fsync

Figures are single runs on a quiet 32-vCPU machine with one disk for all three regions. Current ones are in
docs/ingestion.md.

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
are compared only with the brokers' clocks, so the writers' clocks affect progress alone. The brokers' must agree
within 1 s, as for `--as-of`. `TopicFeedTest` lands the writes of dead processes at any later time; with the windows
ignored, keys go backward.

## Making pushes yield

| Option | Why not, or why |
|---|---|
| Kafka's quotas | A fixed rate is too low on an idle night and too high on a slow link, and it comes in bursts |
| Brokers set aside for pushes | Leaves the links shared, and small clusters without it |
| The pusher probes the stream's delay | Needs a stream to write to, from every Spark executor |
| **The pusher watches its own delay, as LEDBAT does** | Any queue that it builds delays its own appends too. No coordination, and no setting |

The tolerated delay includes four times the lowest seen, since a far leader and the request ahead take several round
trips with nothing queued. For the same reason a connection has two requests in flight, where it had four: a broker takes
them one at a time, so the others only looked like a queue. `PacerTest` checks that a modelled link stays full.

Replicas used to sync a base only at its seal, all at once. They now do so every 8 MiB. That was not measured alone.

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

## Where a push's CPU goes

`perf` on three servers through a push of 4 million 256 B values, after four smaller ones:

| Threads | Share | Mostly |
|---|--:|---|
| Sealing | 27% | Reading the file back, checksums, and 9 points of cache misses in the index |
| The JIT compiler | 23% | A run of a minute never gets past it |
| Writing and reading files | 17% | The kernel's copies and new pages |
| Fetching from and serving peers | 17% | Copies between socket, buffers and heap |
| The control loop and the log's consumer | 15% | |

After that profile the index's misses were made to overlap, 64 keys at a time. Before it, one copy of each block was taken
out of the seal. What is left to gain is in copies: a follower's bytes go from the socket through a direct buffer, two
arrays and another direct buffer to the file, and are read back to be indexed. Indexing blocks as they arrive, and
`sendfile` between peers, were not tried.
