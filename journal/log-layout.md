# The log's layout across regions

## Problem

A saved write must outlive a region, and replicas in all regions must converge. Offsets also serve as cuts, session
tokens and feed positions, which is simple only if an offset means the same everywhere.

## Options

| Option | For | Against |
|---|---|---|
| A log per region, merged by timestamp (Venice) | A write waits for no other region | A tail that was not yet pulled dies with its region; conflicts; an offset per region |
| A home region, mirrored | One order | The mirror is behind when the home dies |
| **One cluster, a copy per region, two to acknowledge** | One order, and no loss with a region | Each write crosses a link; a region that is cut off can't write |
| Two copies per region, three in sync | Survives a region and one more broker | Twice the disk, and Kafka doesn't count acknowledgements by region |

Copies are assigned by Tarn, since Kafka's own placement silently uses two regions while the third is unregistered.

## Client decisions

- **Appends wait outside the producer.** `send` blocks for metadata, so one missing topic would stall all others. The
  producer gets `max.block.ms=0` and each topic waits in a line of its own. That also separates "never sent" from
  "outcome unknown" exactly.
- **One consumer for many cursors.** A consumer per partition would cost a thread and connections each. The budget counts
  records handed to callers as well as those read ahead, or 300 waiting cursors would each get a full fetch at once.
- **Followers fetch every 100 ms.** They learn that a record is saved only from their next fetch, which by default adds
  500 ms to a quiet partition. At 50 ms, as in the table below, save-to-read on a quiet partition measured 67 ms at the
  median, but idle fetches weighed on a two-core machine.
- **Socket buffers are left to the kernel.** Linux caps an explicit size at `wmem_max` and then stops tuning it.

## Measurements

Three brokers, the producer and the consumer on one 32-core machine with one disk, with other work keeping the load
average between 50 and 140. Single runs of 8 to 10 s, with `fsync`. The delay is a TCP proxy that adds a 70 ms round trip to
every connection, including those inside a region, and doesn't model TCP windows. Times are save-to-read p50 / p99.

| Load | Loopback, small batches | Delay, small batches | Delay, growing batches |
|---|---|---|---|
| 150,000/s of 200 B, 16 partitions | 71 / 402 ms | Fell behind | 1,342 / 2,392 ms |
| 30,000/s, 16 partitions | 58 / 126 ms | | |
| 30,000/s, 256 partitions | 408 / 824 ms | | |
| 5,000/s of 15 KB, 16 partitions | 64 / 114 ms | | |
| 30,000/s, 16 partitions, during a push | 241 / 1,488 ms | 925 / 2,846 ms | 444 / 739 ms |
| That push, 16 partitions | 156 MiB/s | 38 MiB/s | 75 MiB/s |
| A push to one partition | 73 MiB/s | 10 MiB/s | 19 MiB/s |

The first guess was fixed batches of 256 KiB, and 2 MiB for pushes, since Kafka reserves a whole batch per active
partition and a server's heartbeats touch hundreds. But a broker answers one request per connection at a time, so a
partition moves one batch per round trip. Batches now grow on demand to 1 MiB and 4 MiB, through the producer's
`buffer.memory.allocation.strategy=incremental`. Kafka 4.4 marks that setting internal: check it on an upgrade.

The stream's 1 MiB proved too little, and it now has 4 MiB too. One writer 80 ms from a partition's leader could move only
about 4.5 to 5 MB/s, so a long run at 5 MB/s failed now and then: once 13,571 of its 108,000 requests. With the leader forced
80 ms away and 7 MB/s for 81 s, the wait grew by 6 s in every 10, from 15 s on every batch expired before its answer came,
and 40,464 writes failed. With 4 MiB none did, and a save's p99 was 0.5 to 0.7 s. The client's read limits and the appender's
back-off were suspected wrongly. Past the higher ceiling the client [refuses the excess](overload.md#writes).

## Not done

Pushes and the stream still share the brokers' disks, and no brokers are set aside for batch logs. Pushers pace themselves instead; see
[ingestion](ingestion.md). Since release 0.4.0 they have [fetchers of their own](log-windows.md). The cost of `fsync` grows with the active partitions per broker, as the 256-partition row shows.
