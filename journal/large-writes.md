# Large streamed values, and the ten-minute stream

## The problem

One client that offered 6,000 writes of 15 KB a second saved 2,900 to 5,400, and 33,593 writes were refused. That is about one full queue of 448 MiB, which the client sheds whole.
The benchmark's writer never waited, and an asynchronous call can't be slowed without blocking its caller. A writer that awaited `room()` was never refused, but could have only 16 MiB unsaved.

## The roofline

A partition moves one batch of 4 MiB from a client in the time of a save, which for a leader 80 ms away is about 0.3 s. That is 14 MB/s. With Zipf's law over 13,333 keys, the busiest of 12 partitions gets
about a fifth of the writes. So one client can save about 70 MB/s, or 4,600 writes a second. A trace of the followers' fetches showed just those batches of 4,179 KB.

## Options

| Option | Result |
|---|---|
| `room()` allows what the log saved in the last second, within the queue's limits (chosen) | 3,504 a second with none refused, in one run on a quiet 32-core virtual machine. In the unit test it doubles what is in flight |
| A heavy stream moves to four connections of its own (`trials/stream-spread.patch`) | 4,374 a second, in one run on the shared machine, where the busiest partition was the limit. It applies only with one or two log nodes in a region, and each change of connections must keep the writes' order. The patch has a later trigger that needs three heavy seconds and is undone, which was never run |
| `room()` always allows 64 MiB | Not built. On a link of under 4 MB/s those writes would time out, with their outcome unknown |
| Block the caller of `writeAsync` | Not built. It is called on event loops, and the manual promises a refusal |
| Larger batches, or several in flight | Not built. A request must cross the link in 2 s, and a broker takes one request of a connection at a time |

The patch was dropped for a wrong reason. It was blamed for raising a light stream's save p50 from 145 to 250 ms, but [the cause lay in the fetches](log-windows.md#saves-beside-a-push). Both rates above
still had that fault. So the patch may gain a quarter on a small log, which two single runs on different machines don't show.

`bench bulk` now awaits room, and counts its rate until the last save.

## Ten minutes at 150,000 a second

The run had 200-byte values and 28 cores of a shared machine. Two log nodes were on a disk and all else in memory, and every heap was limited to 3 GB. The files came to 44 and 26 GB. Each log node held 22 GB, and a server
under 1 GB, since it compacts. The client had the first form of the patch above, and the log nodes widened their lanes at one large answer.

It saved 149,865 a second. None failed, and no read was wrong. Readable p99 was 0.26 to 0.39 s by window. Save p99 was 1.09 s in the first window, and then 0.52 to 0.54 s. The processes' memory stayed at 14 to 15 GB.
Nothing grew with time. A rehearsal of 210 s without the patch, under a load average of 140 to 400, had the same 0.53 s in its calm windows, and up to 6 s in its first minute.
