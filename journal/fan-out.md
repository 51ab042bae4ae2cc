# Fewer messages for a batch-get

## The problem

From 40 to 200 servers, the peak of each fell to 33–45% in the first runs, and to 16% in later ones with more generators. A
batch-get of 100 keys went from 18 messages to 56, and a bare echo fell alike, so the messages were the cause.

## Options

The real planner placed a dataset, and the client's rule covered 2,000 random batches of 100 keys. These are messages for
each batch, with three zones.

| | 12 servers | 50 | 200 | |
|---|---|---|---|---|
| Neighbours on a ring, as it was | 5.4 | 22.4 | 56.2 | |
| The same, with a true greedy set cover in the client | 4.9 | 18.6 | 47.0 | Not built: it needs several passes over all replicas, and ignores load. With zones of 4, 4 and 3 servers it sent everything to the 3 |
| **Slices: servers hold the same partitions or none in common** | 4.0 | 17.3 | 52.1 | Built, and the default |
| **Slices, with 6, 12 and 15 replicas** | 2.0 | 4.7 | 14.3 | Built, for each dataset to choose |

| Not modelled | Why not |
|---|---|
| Fixed replica groups, a batch staying in one | The same messages as slices with as many replicas, but a group that loses a server is uneven, and one slow server spoils its group |
| A cap on a small dataset's servers | A small `--partitions` is that cap already |
| More replicas by default | They multiply disk, page cache and stream work, and a dataset's size is unknown when it is created |
| Placing by a prefix of the key | One message and no more disk, but only where a batch shares the prefix, and a popular prefix is a hot partition. It changes the partitioning in every writer and reader. The best next step for data too large to copy |
| More copies of hot partitions | Keys are hashed, so a batch still touches nearly every slice. It would even load out, and save no message |

The model held: the measured messages per key were 0.040, 0.141 and 0.520 at 12, 40 and 200 servers, against 0.040, 0.141 and 0.521.
The client needed no change but room for 64 replicas: its first key in a slice picks the least busy server, and the rest follow.

## Details that were decided by numbers

**Servers left over.** At first they shared the last slice, as a small ring. A batch then needs two of that slice's servers, and
nothing else can stand in for them. They now take single partitions from many slices, and the client can avoid them
when they are busy. With 15 replicas on 200 servers the busiest server's load fell from 19.3 to 17.1, where the mean is 14.

**Keeping slices through changes.** Among equally loaded servers, a replica goes to the one that shares most with its mates,
and a server gives up its strays first. After a tenth of 12 servers were lost and came back, a batch took 4.0 messages, against 6.1
on the ring. After a doubling it takes 5.2, and with 15 replicas on 200 servers 21.4 in place of 14.3. A true greedy cover would
find 14.0 there, so the client has that much left to gain.

**Wide slices broke the bound on moves.** A lost server's mates can take none of its partitions, and topping them up costs
(replicas − 1)/(servers − 1) more. With 4 to 12 replicas, 53 of 2,700 random changes copied over 1.2 times the minimum.
Leaving servers within 15% of the mean alone brought that to 8.

## What is left

With equal messages per key, a server among 200 does 78% of what one among 40 does at a p99 of 15 ms, and half at 50 ms. A
likely cause is that a client's requests spread over five times the connections, so fewer share a packet once queues
form. Letting each client prefer a few of a slice's servers would test that. It was not tried.

## The ring's peaks

The build of [the table of peak reads](figures-0.1.0.md#peak-reads), on the placement without slices. A plus marks the last step tried.

| Servers | Messages per key | Keys/s a server at p99 under 5 ms | Under 15 ms | Under 50 ms |
|---|---|---|---|---|
| 12 | 0.053 | 63,000 | 80,000 | 80,000 |
| 40 | 0.182 | None | 25,000 | 63,000+ |
| 200 | 0.564 | None | 4,000 | 8,000 |

## The curves

The p99 in ms at each rate, in the runs of the manual's table.

| Thousand keys/s a server | 4 | 5 | 6.3 | 8 | 10 | 12.5 | 16 | 20 | 25 | 32 | 40 | 50 | 63 | 80 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 12 servers, 3 replicas | | | | | | | | | | 3.5 | 3.6 | 3.5 | 4.4 | 5.5 | 129 |
| 40, 3 | | | | | 4.4 | 4.5 | 4.8 | 5.8 | 7.0 | 13 | 24 | 37 | 44 | | |
| 40, 4 | | | | | | | 4.7 | 4.7 | 5.3 | 6.4 | 18 | 35 | 43 | 56 | |
| 200, 3 | 13 | 15 | 23 | 35 | 55 | 66 | | | | | | | | | |
| 200, 15 | | | | | | 6.9 | 8.3 | 11 | 12 | 40 | 55 | | | | |
| 200, 20 | | | | | | 8.1 | 8.2 | 9.5 | 11 | 35 | 54 | 70 | | | |
| 200, echo as for 20 | | | | | | 29 | 25 | 31 | 36 | 36 | 37 | 57 | | | |
