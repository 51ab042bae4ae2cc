# The read path on one core

## The problem

The first `bench peers` run held no rate at all: Tarn fell over at 300,000 keys/s of 256 B, where Valkey did over a million.
Figures below are from a 32-core virtual machine, with `perf` and per-thread CPU times. "In process" means `ReadService` driven
by a loop, with 2 million keys and 80,000 streamed writes, on a loaded machine.

## What was tried

| Step | Before | After | Kept |
|---|---|---|---|
| Let the broker gather stream records for 100 ms, and send all heartbeats on one tick | The feed took 38% of the core at 1,000 updates/s | 3 to 6% | Yes. A write is readable 50 ms later on average |
| Prefetch by bare address, from a list, in place of checked loads in the look-up loop | 468 ns a key in process | 359 | Yes |
| A one-byte-per-slot filter before the stream's index, and prefetching 1,100 B of an entry | 359 | 329 | Yes |
| Skip the base's slot when the filter says that the stream has the key | 329 | 288 to 312 | Yes |
| Netty's pooled allocator, without its access checks | 288 to 312 | 267 to 294 | Yes |
| `MADV_COLLAPSE` on a warmed base | 92 ns per random copy, in C | 69 | Yes. Linux 7.3 did it, and 6.18 refused |
| G1, Serial or ZGC | 510, 471, 542 ns | | Serial on one core |
| `-XX:PerMethodTrapLimit=0`, so that nothing is ever deoptimised | 288 to 312 | 337 to 362 | No. A few `dontinline` boundaries in its place |
| The compiler at nice 10, then 17 | p99 6 to 8 ms at half load | The same | No |
| The compiler as `SCHED_IDLE` | | p99 2.2 ms at half load, but a cold server under load stayed interpreted: 144 µs a key | Not alone |
| The same, with reads pausing 150 µs a millisecond while it has work, and the feed at nice 7 | Single keys held 130,000/s | 150,000/s at p99 2.5 ms, 250,000/s at 5.5 ms | Yes: `LoneCore` |

Then a second pass, on a quieter machine. "Saturated" is the server's CPU for each key, kernel included, under a raw client that
keeps its queue full. Variants were switched every 10 ms inside one process, since two runs differ by more than most gains.

| Step | Before | After | Kept |
|---|---|---|---|
| `vmsplice` and `splice` from the mapping, in C: 256 B, 1 KB, 15 KB | 104, 279, 3,145 ns with one copy | 1,438, 1,668, 4,965 | No. Each fragment costs over a microsecond |
| `writev` from the mapping, in C | The same | 139, 291, 2,996 | No. It would also have to pin mappings while a socket is full |
| Entries sent as stored and checked by the client; keys sorted by the stream's filter, so that no loop branches on the store | 256 B: 360 to 380 ns in a cluster | 220 to 300 there, and 200 saturated | Yes |
| Prefetch every entry's ends before any middle | 1 KB: 171 to 230 ns to fetch and copy | 152 to 190. No change at 256 B | Yes |
| Prefetch all of a 15 KB entry | 6,300 ns | 6,700 | No |
| libc's `memcpy` by bare address | 197 ns | 186 | No. 5% doesn't pay for losing the segment's checks |
| Gather 100 KiB, 400 KiB or 1 MiB into one write | 15 KB: 6,280, 6,240 ns | 5,670 | 1 MiB |
| Look up small requests that arrive together as one batch | Single keys: about 1,200 ns outside the kernel | About 550 | Yes: `ReadGroup` |
| Ask the kernel about 2,000 keys after a cold one, not 100,000 | A lone miss could cost 100 ms of CPU | 2 ms | Yes |

## The compiler's cliff

With the cost per key halved, the search still ended early. A server that was 55% busy at 1.5 million keys/s collapsed at 2.3,
for six seconds, at 660 to 1,030 ns a key. The compiler's log showed why. One mapping closed, which threw away the look-up's
code. The backlog from that took some forty branches of Netty for the first time, and each threw away more.

| Option | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0` again | 245 to 265 ns against 200 to 240. No |
| Pause reads for the compiler whenever it has work | At 85% load the pauses alone caused a backlog, mostly to compile Kafka's client |
| Pause once the core has no idle time | Still too early: batches shrink until the core is always busy |
| Pause once reads have been late for 100 ms | Kept. By then the window is lost anyway |
| Rehearse in process at the start | No gain: the first real request met other classes |
| Rehearse over loopback, with backlogs | Kept. No cascade in three runs that overloaded the server, where two of three had one before |

## A push on one core

At half the peak, a push took p99 from 1.3 ms to 96 ms, and itself took 45 s. The collector's log showed pauses of 35 to 140 ms,
and a heap that grew to 1 GB: the log's reader held about 50 MB while the budget made it wait, that outlived the survivor space,
and each collection faulted in new memory to promote it. These are single runs at 1.6 million keys/s, the first four two at a time on 10 cores each.

| Step | p99 in the push's windows | The push | Kept |
|---|---|---|---|
| As it was | 20 to 96 ms | 45 s | |
| A thread that wakes every 0.7 ms, so that Linux reschedules between its 4 ms ticks | 3 to 133 ms | 43 s | |
| A larger young generation, touched at the start | 3 to 40 ms. Pauses were 5 ms until the touched part ran out | 43 s | Yes |
| That, without the weak references to recent blocks, which were suspected | 6 to 82 ms | 41 s | No |
| The touched heap, and the reader holds 4 MiB a core and counts a push's waiting blocks for 5 s | 1.4 and 2.5 ms, on 22 cores | 15 s | Yes |
| That, with the waking thread | 1.3 and 3.6 ms | 18 s | No. In C it cut stalls from 4 ms to under 1, but here it cost a tenth of the CPU and helped only p99.9 |

In turn on another machine, at 800,000 keys/s, the worst windows were 46, 10.3 and 9.7 ms before, and 3.4, 4.0 and 4.5 ms after.
At 1.6 million, which is that machine's peak, neither held: 356 ms, 516 ms and failed reads before, and 166, 276 and 803 ms after.
The suspect for such long backlogs is `LoneCore` itself, whose pauses for the compiler keep a nearly full server late. That was not tested.

## On other machines

Tarn's keys a second over Valkey's, before the change above.

| Shape | Three runs | Tarn, keys/s a core | Machines |
|---|---|---|---|
| `100x256B` | 2.22, 1.84, 1.64 | 2.2 to 3.7 million | 8 cores, commit `89c5d33` |
| `100x1KB` | 1.87, 1.56, 1.27 | 1.4 to 1.7 million | The same |
| `10x15KB` | 0.67, 0.59, 0.58 | 81,000 to 146,000 | The same |
| `1x1KB` | 1.54, 1.42, 1.26 | 470,000 to 570,000 | 32 slower cores, commit `0d65393` |
| `cluster-100x1KB` | 0.92, 0.61, 0.54 | 155,000 to 206,000 | The same |

## A client's first read

Ten times the rehearsal in `connect`, and four real reads of 32 keys, gave 2 to 6 ms with one of 13, against 4 to 14. That costs
every command 0.1 s and every client some of a quota, and still misses 5 ms, so it was not kept.

## Wrong guesses

- **That the look-up was the cost.** At first it was a fifth of the core. The rest was the feed, the compiler and the kernel.
- **That wake-ups cost 25% of the core.** They were the disk's interrupts: the benchmark pinned the server to the last CPU,
  which took every fsync of the log. Valkey, with no disk, didn't pay. It now picks CPUs from `/proc/interrupts`.
- **That the stalls of 60 to 140 ms were the stores'.** They hit both, and went when the load generator's heap stopped growing.
- **That a low priority keeps a thread out of the way.** It bounds the share, not the stall: with a 250 Hz tick, a thread that
  gets the core keeps it for 4 ms, so even a 2% share reaches p99.
- **That a server below its peak has idle time.** Batches shrink as load falls, so the core is 85% busy at half the peak.
- **That not copying would be faster.** Splicing lost at every size.
- **That single keys were bound by the kernel.** Half of the time outside it was one cache miss after another, and a quarter clocks and meters.

## What is left

- **1 KB.** Of about 440 ns, 230 are the kernel zeroing and filling socket pages and waking the client, and 150 fetching and
  copying the value. A C program with no look-up takes 240 to 280, and Valkey about 715. Twice Valkey leaves 100 ns for all else.
- **15 KB.** Both stores spend their time in the same kernel code, and Valkey copies once where Tarn copies twice. Tarn's core also
  fetches, writes and compacts 15 MB of updates a second, which takes 7 to 12% of it. Valkey overwrites memory.
- **Twelve servers.** On a slow machine Tarn's tail is the limit, at 60% busy. The guess is the pauses below, met four times a
  read; it was not profiled there. On 22 fast cores the load generator is, for both stores. At 5.2 to 6.4 million keys/s, Tarn's five
  client threads were 80 to 85% busy and the servers' network threads 30 to 36%. About half of the client's time is the kernel's.
  Twice Valkey's servers at their own limit would take some 20 cores of clients.
- **The tail.** A young collection stops the one core for 2 to 3 ms every few seconds, and a thread that gets the core may keep it
  for a 4 ms tick. Valkey has neither, so it holds 5 ms closer to its saturation.

## The comparison in turns

The first comparison ran one store after the other, and gave ratios from 0.03 to 1.76 for one shape on a busy host. It also let
Valkey pipeline freely, under which Valkey collapses. Now both stay up and alternate, and the main job runs through a push.

Its first use showed a limit that no quiet run had: with every value sent, this release keeps p99 under 5 ms at 410,000 keys/s a
core where 0.1.0 mostly doesn't at 340,000 to 385,000, but the push then isn't served within the run, so the rate doesn't count.
Whether the copy budget or the shared cores of the log hold it back was not profiled. Three runs of this release were stopped at
a limit of nine minutes, which was too short for the search.

# Figures of release 0.1.0, by the first comparison

## Against Valkey

    ./tarn bench peers [--shape NAME]

The command finds the highest rate at which a store holds p99 under 5 ms, with no failed read, for 10 s. It takes about four
minutes a shape. Each row is one run with a fresh seed, of both stores on one machine.

| Shape, target | Tarn, keys/s a core | Valkey | Ratio | Tarn with the log's and controller's cores | Client ns a key: Tarn, Valkey |
|---|--:|--:|--:|--:|--:|
| `100x256B`, 2 | 1,337,310 | 916,320 | 1.46 | 490,842 | 1,422, 1,106 |
| | 1,728,290 | 983,280 | 1.76 | 693,117 | 1,181, 960 |
| | 1,677,660 | 880,700 | 1.90 | 636,372 | 1,233, 1,070 |
| `100x1KB`, 2 | 767,190 | 403,480 | 1.90 | 277,797 | 1,804, 1,846 |
| | 739,300 | 523,940 | 1.41 | 285,637 | 2,068, 1,508 |
| | 752,540 | 467,930 | 1.61 | 281,194 | 2,000, 1,791 |
| `cluster-100x1KB`, 2 | 245,045 | 452,598 | 0.54 | 205,198 | 2,604, 1,918 |
| | 245,000 | 381,934 | 0.64 | 204,816 | 2,487, 2,128 |
| | 244,369 | 513,085 | 0.48 | 203,906 | 2,584, 1,761 |
| `1x1KB`, 1 | 416,573 | 360,177 | 1.16 | 150,182 | 13,940, 12,044 |
| | 607,594 | 396,339 | 1.53 | 220,054 | 10,469, 11,493 |
| | 448,099 | 417,072 | 1.07 | 156,570 | 12,995, 10,437 |
| `10x15KB`, 1 | 84,371 | 114,034 | 0.74 | 28,500 | 18,075, 13,136 |
| | 73,445 | 126,875 | 0.58 | 27,777 | 19,470, 11,894 |
| | 77,676 | 127,990 | 0.61 | 28,690 | 19,311, 12,860 |

Only `1x1KB` meets its target. The runs are of commit `271d672` on one 32-core machine: the cluster had all of it, and the other
shapes ran two at a time, each under `taskset` on 16 cores. One hiccup of the host fails a 10 s window and lowers either store's
result by 7%, so a single ratio can be off by a third. Faster machines gave both stores up to twice these rates at similar ratios;
[the journal](read-path.md#on-other-machines) has those runs.

- **Both** get the same cores, data and open-loop driver: Zipf 0.99 over 0.1 to 2 million keys, distinct within a request,
  and 1,000 updates a second with the same skew. Every value is checked byte for byte. Neither has a cache or compression,
  and each client has one network thread.
- **Tarn** runs with three regions of log and fsync on. A server's whole process is on its one core: the feed, the collector
  and the compiler too. Sessions are on, and clients check every checksum. The other regions' servers are stopped, so that no
  hedge can use them. In `1x1KB`, reads of a key that has been slow may [share an answer](figures-0.1.0.md#a-hot-key), which Valkey's
  don't; how many did was not counted.
- **Valkey 9.1** runs one instance a core, without persistence, with `prefetch-batch-max-size 128`,
  `min-string-size-avoid-copy-reply 8192` and huge pages. The client shards the keys and pipelines one `MGET` per instance.

| Shape | What limits Tarn |
|---|---|
| 1 KB values | Over half of the core goes to the kernel, which zeroes and fills socket pages for both stores alike |
| 15 KB values | The same, and 15 MB of updates a second, which Tarn writes to disk and compacts on that core |
| 12 servers | Its tail. A read waits for the slowest of four servers, and p99 passes 5 ms while they are 60% busy. Valkey holds it to 80 or 90%. On a faster machine the load generator was the limit for both |
| All | The collector, the compiler and the feed can each hold the one core for 2 to 4 ms |

A server rehearses reads for its first seconds, so that they are compiled before traffic comes. With one core it can still
take 10 s of traffic to carry a million keys a second. [The journal](read-path.md) has the profiles.

## Against the baseline

The baseline is commit `5a9448e9b7c1f14314a4bbd8de6f4776cd6467f9`. It and `0fb2bc4` ran in turn on a 32-core machine,
three times each with a fresh seed. The default local cluster of 3 × 4 servers took 10,000 batch-gets and 1,000 updates a second.

    ./tarn bench lab/bench/workloads/100x256B.toml --set seed=$RANDOM

| | Worst p99 ms of each run | Server ns a key | Client ns a key | Save-to-readable p99 ms, in any window |
|---|---|---|---|---|
| Baseline | 6.08, 4.54, 5.76 | 4,851, 4,376, 4,669 | 2,739, 2,507, 2,717 | 47 to 66 |
| `0fb2bc4` | 3.49, 2.59, 2.82 | 2,759, 2,660, 2,833 | 2,449, 2,404, 2,590 | 75 to 108 |

No read failed or was wrong. Writes take longer to be readable because leaders [let them gather](../docs/internals/architecture.md#one-write).
At this rate a server's CPU goes mostly to waking threads and to compiling, so its cost per key is far above that at its peak.

TLS was measured once, at commit `37dd2e0`: with `--secure`, 2,862 server ns a key, where plain runs took 2,260 to 3,748.

## Through a push, a swap and a rollback

    ./tarn bench lab/bench/workloads/half-peak.toml --pin --servers 1 --clients 4 --set reads_per_second=8000

One server core reads 800,000 keys/s of 256 B, half of its peak above, and loads a push of 2 million keys. These are three runs
of commit `98c2b9b` on a 32-core machine. No read failed or was wrong.

| | p99 ms of the worst window, in each run |
|---|---|
| Quiet, before the push | 2.08, 1.68, 1.66 |
| The push starts, and the same machine writes it to the log | 3.44, 3.98, 4.51 |
| The server loads the rest and swaps; it is served after 23, 16 and 28 s | 2.08, 2.46, 2.75 |
| A rollback, served after 70 to 73 ms, and on | 1.42, 1.22, 2.16 |

All windows are under 5 ms, but the worst is 1.7 to 2.7 times the quiet figure, which **misses** the target of 1.5. The push
shares the one core. Nearer its peak a server doesn't hold 5 ms through a push: at 1.6 million keys/s the worst windows of three
runs on a faster, shared machine were 2.5, 8.2 and 791 ms.

