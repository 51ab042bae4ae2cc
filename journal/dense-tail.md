# The tail of a dense server

## The problem

The target is 80,000 keys of 15 KB a second on four cores, with an eighth cached, at a p99 under 5 ms in every window through a push of 100 MB/s. Release 0.3.0 had windows
of 140 to 159 ms at a lower rate. A tester, a model, traced that to collections and to waits for a core, and not to the disk.

## The roofline

| Limit, on a quiet 32-core virtual machine | Measured | Allows |
|---|---|--:|
| The disk | 92,000 to 105,000 reads of 16 KiB a second, and 40% of the keys miss | 230,000 keys/s |
| The cores, if a key cost only its share of a disk read (10 to 16 µs), a send (0.33 s a GB) and one copy | 11 to 13 µs a key | 310,000 or more |
| The cores, at what the network and disk threads take now (on shared cores), less half a core for the updates | 19 µs a key | 180,000 |

So the target uses about half of either, and what stands in its way is the tail. On shared cores the kernel took 60% of the network threads' time, mostly to submit reads and to send.

## What each change gave

| Change | By itself |
|---|---|
| Kafka's responses and a push's blocks go into buffers that are used again | See below |
| [The new cache](entry-cache.md) | 43% of the reads miss in place of 46%, in a test of the cache alone |
| Blocks that are sent or scanned use those buffers too | Not measured alone. Before it, the source of a rebuild made 20 GB of garbage in 40 s |
| The heap is touched at the start, and has regions of 16 MiB | Not measured alone. With lower priorities, the tester had 8 to 9 ms from a like change |
| A read that would wait for its file's lock goes to a thread (`RWF_NOWAIT`) | Not measured. A trace afterwards showed no such wait |
| Pages are marked as gone before they are dropped | A trace had shown a network thread waiting for such a page 8 times in 10 s. Not measured after |
| Unused compiled code is searched for less often | Such pauses took 10 and 21 ms. Not measured after |

The first was measured on the quiet machine, with 4 GB and 80,000 keys a second, one run each:

| | Garbage | Pauses | p99 of each window, ms |
|---|--:|--:|---|
| Before | 23.0 GB | 4,957 ms | 98, 184, 1,090, 21, 7.6, 5.3, 5.1 |
| After | 11.7 GB | 364 ms | 7.1, 6.2, 9.0, 7.7, 7.0, 7.3, 5.6 |

Half the garbage gave a fourteenth of the pauses. What a collection pays for is the buffers in flight, which it copies, and a reused buffer is soon old and stays put.

**It has a cost.** A leader used to hand its followers the blocks that it had just received. Those arrays are now reused, so followers' blocks are read back from the file. That was not measured.
The stream still makes garbage of about 2.2 times its bytes: each record, and then its chunk.

## Wrong turns

- Both runs above had only the quick compiler, the serial collector and no thread priorities. A local cluster of one region starts its nodes that way, and the benchmark
  did not undo it. It does now.
- The next two runs on the quiet machine never started. The benchmark had gained a third server, and one server of three can't found a cluster. That change had not been tried first.

## Where it stands

With all changes, on the quiet machine, with four cores, 10 GB and a cache of 1.1 GB, one run:

| Step | Keys/s | CPU a key | p99 of each window, ms |
|---|--:|--:|---|
| Beside 3,000 updates a second | 40,000 | 27.5 µs | 2.7, 2.8 |
| And a push of 100 MB/s, its swap and a retirement | 80,000 | 23.9 µs | **5.9**, 4.7, **6.3**, 4.5, **11.8**, **6.5**, 4.6, 3.8, 4.7, 4.0, 3.6, 3.3, 2.8 |

Four windows of 13 miss the target. Collections are no longer the cause: they took 160 ms in 130 s, and the longest 7 ms. The host kept 15.5 CPU-seconds from the other cores
during that step, at times that were not recorded, so its share in the misses is not known. The push took 102 s of its 100, though its budget still moved between 33 and 537 MB/s.

On two shared cores with the load generator and the log on two others, 2.5 GB, one run:

| Step | Keys/s | CPU a key | p99 of each window, ms |
|---|--:|--:|---|
| Beside 1,500 updates a second | 20,000 | 28.7 µs | 3.5, 4.0 |
| And a push of 50 MB/s, its swap and a retirement | 30,000 | 24.9 µs | 12.7, 6.9, 4.6, 5.7, 8.5, 9.7, 11.8, 3.3 |
| RocksDB, as in the first row | 20,000 | 55.2 µs | 13.1, 11.3 |

Of the 28.7 µs, the network threads took 17.4, the disk's thread 1.9, the stream 4.5, compaction 2.0 and the compiler 2.1. With 11.8 million rows of 34 bytes a key took 19.6 µs, and 44% came from the disk.
On the quiet machine, with 10 GB and 40,000 keys a second, RocksDB took 56.3 µs a key (p99 3.5 and 7.3 ms), and memcached 1.6.18 with extstore 34.7 µs (10.9 and 11.3 ms).
memcached reads through the page cache, so the benchmark drops its pages twice a second, at no cost to it. Its settings were not tuned further.

## The full size

    tarn bench dense --steps updates,push,rebuild
One run on a shared 32-core virtual machine, idle but for unit tests on eight other cores. Four server cores, 16 GB, a cache of 1.8 GB, the launcher's settings. No read failed or was wrong.
- Beside 3,000 updates a second: 40,000 keys/s, 24.2 µs a key, 43% from the disk, p99 1.7 and 1.3 ms.
- Through a push (served after 170 s, so 94 MB/s), its swap and a retirement: 80,000 keys/s, 21.2 µs a key. 18 of 19 windows had 1.9 to 4.1 ms, and one **missed** with 5.1. Collections took 119 ms in 190 s.
- Beside two rebuilds: 60,000 keys/s, p99 **5.8**, 4.6 and 3.2 ms; save p99 6 ms against 4. The log gave about 535 MB/s for 8 s and then NOTHING for the last 12 s, after about four partitions. The busy server gave only 19 to 39 MB/s. So 400 MB/s is **not sustained**, and docs/operating/sizing.md's "assumed 400 MB/s" and its 100 MB/s from each peer are too hopeful. Four partitions fits `RebuildBudget.perTarget`, which would then wait for their streams; that is not confirmed.

## The disk is the limit

Timers around each stage of a read showed where its tail is. At 80,000 keys a second through a push, on the quiet machine, the p99 of
looking up and submitting was 0.2 ms, of the disk 2.6 ms, and of getting back to the network thread 0.8 ms.

**The roofline above was wrong, since it left out the writes.** Offered 120,000 keys a second beside a push, the server answered 102,000 with
under half of its cores busy, and the disk's p99 was 10 ms. That was 44,000 reads a second, half of what the disk gives alone. A trace of the
block layer, on a shared machine of the same kind, gave these medians. The disk seems to take one request at a time.

| Request | Time | At 80,000 keys/s through a push | Share of the disk |
|---|--:|---|--:|
| A value | 12 µs, from its rate alone | 34,000 a second | 40% |
| A write, mostly of 128 KiB | 130 µs | About 1,300 | 17% |
| Compaction's read of 128 KiB | 120 µs | About 400 | 5% |
| Discarding a mebibyte | 300 to 500 µs | 256, in a retirement | 10% |

Every read that took over 2 ms in that trace had more than a megabyte of writes beside it. So the tail comes from bursts on a disk that is
over 60% busy, and 120,000 needs a faster disk or fewer misses. A perfect cache of an eighth would still miss 37% of these reads.

A trial build (`trials/disk-options-in-turn.patch`) switched three options at random each second, within one run on the quiet machine. The
figures are the median of the seconds' p99 in the server, without and with the option. Each has 9 to 50 seconds behind it.

| Option | 40,000 keys/s | 80,000, through a push | 60,000, as a rebuild's source |
|---|---|---|---|
| The network thread ends its own reads, woken by an `eventfd` | 1.4 to 1.2 ms; 3% less CPU | 2.9 to 2.4 | 3.0 to 2.6 |
| Spare threads wait while more reads are at the disk than usual | 1.3 to 1.3 | 3.0 to 2.7 | 3.3 to 2.2 |
| Writes at 310 MB/s in place of 520 | 1.4 to 1.3 | 2.9 to 2.8 | 3.1 to 2.2 |

The first two were kept. The third would cap a rebuild, so a burst now runs at 1.5 times the recent rate instead, and a lasting one gathers speed.
These were not measured by themselves: that rule; freeing files a mebibyte at a time and at half the rate beside reads; `O_NOATIME`; a cached key's counters and chain in one cache line; and an open
descriptor for entries that have just been written, where opening took 1.3% of the CPU.

Pieces of 256 KiB in place of 128 cut the CPU of appending 1 GB to a direct stream store from 892-944 ms to 741-851, and of compacting it from
1,258-1,358 ms to 1,020-1,111. That is three runs of each in turn, on shared cores. What they cost the tail was not measured by itself.

As the source of a rebuild, a server with a heap of 330 MB collected 247 times in 40 s. Its regions had 1 MiB, so each chunk was a humongous
object. Such heaps now get regions of 8 MiB.

| Not built | Why |
|---|---|
| Replacing a cached entry as its key is overwritten | Replicas show a write some 100 ms late, so the hottest keys would fetch the old entry back. The rest would save under 3 misses in 100 |
| Copying a cache hit straight into the reply | The spared copy is about 1.5% of the CPU, and the entry may be gone once the disk has answered |
| Rebuilding streams from the log too | The log isn't compacted. It can hold six times what a peer has, so a turn would equal 85 MB/s from peers |

## With all of those

Three runs of `--gigabytes 3 --steps updates,push,rebuild,rocksdb` on the quiet machine, at `84934732`. Larger sizes were not run, and neither was the old build in turn.

| The disk alone, reads/s | Times RocksDB | p99 through the push, ms | As a rebuild's source | The rebuild, MB/s |
|--:|--:|---|---|--:|
| 87,000 | **2.11** | **5.1, 5.2, 6.9**, 3.9, 4.1 | 3.9, 3.5 | 439 |
| 94,000 | 2.48 | 3.2, 3.8, 2.8, 2.4, 2.8 | **21.6**, 2.8, 1.8 | **276** |
| 115,000 | 2.61 | 2.8, 2.4, 2.7, 2.7, 2.6 | 3.5, 1.8 | 456 |

The first run was on a fresh machine, and its writing threads took up to twice the CPU of the later ones'. Pages that the host had yet to supply are the guess.
The 21.6 ms is not explained.

The log's pause after four partitions was no fault of the turns. Those four waited for their streams, which the busy source sent slowly
([H330](bugs/H330-spare-work-starves.md)). Admitting more at once would not help, since the streams decide when the whole rebuild ends.

## The default run, with a [warmed swap](warm-swap.md)

`tarn bench dense` at `61ce69f1`, once, on 28 cores of a shared virtual machine. docs/performance.md has its figures. The p99 of each window through the push, in ms:

**15.4**, 2.1, **5.8**, **11.8**, 2.4, 4.1, 3.8, 3.1, 2.4, 2.1, **5.1**, 2.5, 2.1, 2.0, 2.2, 2.4, 2.7, 4.2

That is worse than the earlier run at this size, and the cause is not known. The swap and the retirement, in the last two windows, held. Collections took 126 ms in all, and the host stole next to nothing in the four
bad windows. A test suite ended just before the first, and four other cores were lent to overload tests, whose clusters may have written to the same disk. The disk's writes did vary from 100 to 270 MB/s. A regression is not ruled out: the warming is new, holds the
cache's locks, and starts in the first window with code that is not compiled yet. Runs of `f08b34a8` and its parent in turn would settle that.
While the two peers ran, a test with its files in memory used other cores. memcached failed 79 requests.

Two more runs of `--gigabytes 3 --steps rebuild` on the quiet machine didn't bring the 21.6 ms back: their worst windows had 3.7 and 4.8 ms. Both rebuilds **missed** 400 MB/s, with 370. The source's budget starts at 32 MB/s and grows by
a quarter each half second, so by arithmetic it takes 4 of those 14 s to reach 200. A faster start was not tried, since the tail has no room for an overshoot, and at 16 GB the rebuild ran at 732 MB/s.

With everything on four shared cores (`--cores 2`), one run each, both pushes went badly:

| | p99 of each window, ms | |
|---|---|---|
| 1.6 GB of 15 KB rows | **2,819 requests failed** in the first; then 87, 64, 13, 10 | A profiler was reporting on the same cores at about that time, and other work shared the disk. It recurred without one: [H1400](bugs/H1400-dense-server-fails-reads.md) |
| 0.4 GB of 100-byte rows | 11.1, 7.1, 2.5 | 59% of the keys came from the disk, against 35%. The benchmark's memory leaves no room for the second index, which is larger than the cache |

A profile beside updates found nothing large to cut. The kernel had 54% of the server's time, and the network thread's copies 8%.

### Freezes, memory and restarts, again

One run each, on shared cores.

| | Longest wait for a safepoint | Longest pause | |
|---|--:|--:|---|
| A cache of 10 GB grows after a push of 11.5 GB, and is read beside a stream | 3.4 ms | 39 ms, in the unpaced push | The reads put at most 6 GB into it |
| One partition takes 50 million keys at 400,000 a second, with its files in memory | 4.4 ms | 29 ms | Lag at most 1.2 s |
| It takes 25 million unpaced, at 690,000 a second | 6.5 ms | 35 ms | A `verify` at once counted 22.9 million, as the replica was behind |
| The same in memory, with a wait before the `verify` | 3.3 ms | 28 ms | All 25 million. **Lag reached 8.6 s** |
| 22 million keys, and a `verify` under a limit of 2,048 MiB | 5.4 ms | 59 ms | 1,881 MiB before it, and 1,898 in it |
| A restart during a push of 4.5 GB | 0.2 ms | 26 ms | It served after 3.2 s, and had read 86 MB |

## With TLS

`tarn bench dense --tls --gigabytes 4 --steps push`, once each, on a quiet 32-core virtual machine. The server has four cores, and takes 3,000 updates a second and a push of 100 MB/s, with its swap and a retirement. No request failed, and no answer was wrong.

| Values | Keys/s | From the disk | Server's µs a key | Clients' | p99 of each window, ms |
|---|--:|--:|--:|--:|---|
| Random | 80,000 | 42% | 29.1 | 29.6 | 3.4, 3.5, 3.3, 3.2, 2.8, 2.7 |
| `--values features --rates 120000` | 120,000 | 21% | 20.2 | 65.9 | **8.1**, **7.3**, **5.0**, 4.8, 3.9, 3.6 |

The first holds its target, and the second misses it in three windows. There the server used 2.4 of its four cores. The generator used 7.9 of its 14, for unpacking and for packing the push at level 9, and sent 1% of its reads over 2 ms late.
Its rate had also just tripled, after a warm-up at 40,000. So the server is not shown to be the limit, and nor is it cleared: it made 19.5 GB of garbage, against 9.5 with random values, and paused 113 times for 281 ms in all.

## Next

- **30 GB a version has not been run.** With random values it needs 90 GB of disk, and the quiet machine had 80. With `features` it fits, and takes about nine minutes.
- **The start with 40 million streamed keys is still not measured.** On five shared cores, `--steps many_keys` had not streamed them after seven minutes. By reading, a start loads saved hints for seven eighths of each store, and scans the rest.
- Give the push of that benchmark cores of its own, and warm up at the step's rate.
