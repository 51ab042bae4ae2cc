# Where the main job's time goes at full size

## Questions for separate machines

Written before any machine was borrowed. One machine holds 600 servers at most, and then its cores are the limit.

1. Does a cluster of 3 × 1,500 real servers, with 7,500 partitions, start, take a push, swap and lose a region?
2. In each of those phases, when have half of the machines finished, 90% and all, and what do they wait for?
3. What does a batch-get of 100 keys of 15 KB cost there, over TLS, beside an echo with the same 91 messages?

A pilot of 3 × 186 servers comes first. It shows whether 31 servers fit one machine, and what load its network carries.

## The set-up

The pool gives at most 2,048 cores, and its network slows down past 256 machines. So **the counts of servers and partitions are the full ones, and the bytes are not.**
`trials/full-size/` has the scripts. They run [the drill](../lab/fault-tests.md#the-drill) with TLS, and 30, 50 and 80 ms between the regions.

| | Larkspur | This run |
|---|--:|--:|
| Servers | 3 × 1,500 | 3 × 1,500, with 31 on each machine of 8 cores |
| Partitions | 7,500 | 7,500, and 2,000 more whose traffic is recorded |
| Log nodes | 3 × 30 of 4 cores | 3 × 12 of 8 cores |
| A read | 100 keys of 15 KB | The same, Zipf 0.8, from 207 clients that hold no values |
| Keys read a second in a region | 4 million | 60,000 |
| Updates a second | 150,000 | 4,500 |
| A push | 30 TB | 18.4 GB, from 276 tasks on 69 machines |

The 253 machines are virtual, and their traffic passes through tunnels that use their own cores. The most that one sent was 160 MB/s, in the pilot, and the limits below use that.
Their hosts took 8% of the time on average, and half of it on the worst. The servers ran without the optimising compiler, so their CPU figures are too high. Each machine was sampled every 2 s.

## The first table

This is one run of commit `74d58fa6`, before any of this round's work on speed. Times are in seconds from the phase's start. The shares are of all cores of the machines in the second column, until 90% had finished.
"Computing" is Tarn's processes, with their system calls. "Sending" is the tunnels and the rest of the kernel.

| Phase | Machines | Limit, and how it is counted | Half | 90% | Last | Computing | Sending | Disk | Taken by the host | Waiting, and for what | Why the last were last |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| 4,500 servers start | Servers | 22: the 5.7 s of CPU that each uses | 34 | 37 | 39 | 61% | 2% | 0% | 2% | 33%, for the log's first start | More work: one machine held 32 of the 40 relays |
| A push begins | Log | 0.3: two commits | 8.8 | 9.2 | 9.2 | 47% | 10% | 0% | 6% | 37%, for a cut and a topic of 7,500 partitions | No tail |
| It is written, with no other load | Log | 16: each log node sends 2.6 GB | 56 | 58 | 61 | 28% | 11% | 1% | 7% | 53%, for the slowest leader, and five deposals | No tail: every task waits for the same leader |
| It is loaded | Servers | 7: each machine takes in 1.15 GB | 55 | 58 | 64 | 35% | 7% | 0% | 5% | 52%, for the log | Waiting for the last task |
| It is swapped in, from its seal | Servers | 0.3: two commits | 4.7 | 4.8 | 4.8 | 29% | 5% | 1% | 4% | 61%, for the slowest region to be ready | No tail |
| **A push beside reads and the stream** | Log | 17 | 90 | 92 | **Never** | 39% | 14% | 2% | 9% | 36%, for the slowest leader, and ten deposals | A fault: [S1680](bugs/S1680-leader-forgets-a-copy-that-it-asked-to-add.md) halted six partitions |
| A tenth of two regions is rebuilt | Servers | 40: the wait of 30 s, and 1.6 GB into a machine | 52 | 60 | 87 or more | 38% | 11% | 0% | 7% | 43%, for that wait and for admission | Slower machines: hosts took 37 to 40% of the last two |
| After a region and a zone die, lag is under 3 s | Servers | 3: Kafka's timeout | 13 | 21 | Over 50 | 35% | 10% | 0% | 5% | 49%, a third of it on the dead machines | Slower machines: 10 of the last 18 were on two that lost 43% |

| One read of 100 keys, ms | Typical | Slowest 1% | An echo beside it: typical | Slowest 1% | Inside a server: typical | Slowest 1% | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| Steady, seconds 10 to 20 | 43 | 293 | 41 | 350 | Under 0.25 | Under 2.5 | 0, but 23 in the 10 s before |
| The push's worst 10 s | 126 | 3,768 | 72 | 371 | Under 0.25 | Under 20 | 59 |
| The first 10 s of the loss | 926 | Failed | 90 | 494 | Under 0.25 | Under 5, later on | 4,350 of 18,000 |

A read's limit is 12 ms here: 1.5 MB at 160 MB/s, and a round trip of 2 ms. In calm Tarn is level with the echo, and over 99% of a read's time is outside the servers. **So these machines can't judge 5 ms, or the CPU of a key.**
[One server at its full share](wide-benchmarks.md) does that.

No answer was wrong, and the recorded dataset kept all eight promises. But 9,856 reads and 10,377 writes failed, so the drill failed. The conductor was still waiting for the push, and left no findings.

## What it says to do

The machines mostly waited, so the cures are in how they coordinate.

| Find | Evidence | State |
|---|---|---|
| The log elected a copy that lacked saved records | Six partitions | Fixed: S1680 |
| A push buried its slowest leader | Copies dropped out of sync over 40,000 times, and saves took 13 s | Fixed: [H1681](bugs/H1681-push-buries-the-slowest-leader.md) |
| Clients refused their own reads after the loss | Servers shed 175 of 158,000 messages a second, and a quarter of the reads failed | Fixed, by the second run |
| Every connection's certificate was parsed every second | 5% of a core in a generator, up to 8% on a log node | Fixed |
| Kafka's producer walks all 7,500 partitions whenever it wakes | A third to a half of a core, for 65 writes a second | Open |
| The controller plans all partitions again at every tick | 42% of a core with nothing to do | Halved, by the second run |
| A server walks all placements, and saves the whole state, at each change | A quarter of its main thread | Open |
| Beginning a push takes 9 s, and a swap 5 s | Thirty and sixteen times their limits | Open. Beside a push of hours, neither matters |

The pilot had none of the first three. It lost no read or write, and took 38 s for a push of 3 GB under load.

## Questions for a second run

The read path, the queue, placement and the pacer have all changed since. With the same plan, does the push under load end, do writes survive it, and do reads survive the loss? The pilot runs again first, to try the new build.

## The second table

This is one run of commit `aac9ace8` on fresh machines, with the same plan and limits. The machines differ between runs, and many changes lie between the two, so no single change gets the credit here.

| Phase | Machines | Limit | Half | 90% | Last | Computing | Sending | Disk | Taken by the host | Waiting, and for what | Why the last were last |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| 4,500 servers start | Servers | 22 | 36 | 46 | 55 | 53% | 2% | 0% | 3% | 41%, for the control state | More work: west's machine of relays was full, and all of west came after it |
| A push begins, under load | Log | 0.3 | 7.8 | 8.0 | 8.0 | 28% | 12% | 2% | 7% | 51%, for the cut (3.9 s) and the topic (2.6 s) | No tail |
| It is written, with no other load | Log | 16 | 45 | 46 | 48 | 21% | 12% | 1% | 8% | 58%, for the pushers' windows and the slowest leader | No tail |
| **It is written beside reads and the stream** | Log | 17 | 54 | 57 | 59 | 22% | 15% | 2% | 8% | 53%, likewise | No tail |
| It is loaded | Servers | 7 | 58 | 60 | 67 | 37% | 12% | 0% | 7% | 43%, for the log | Waiting for others: all were in west, on machines that were half idle |
| It is swapped in, from its seal | Servers | 0.3 | 7.5 | 8.0 | 8.1 | 39% | 11% | 1% | 6% | 43%, for west to be ready | No tail |
| A tenth of two regions is rebuilt | Servers | 40 | 48 | 52 | 86 | 32% | 11% | 0% | 8% | 48%, mostly for the wait of 30 s | A slower machine: 6 of the last 8 were on one that lost 28% |
| After a region and a zone die, lag is under 3 s | Servers | 3 | 9 | 14 | 18 | 30% | 11% | 0% | 6% | 52%, a third of it on the dead machines | A slower machine, which lost 31%, had 4 of the last 18. The rest were spread |

| One read of 100 keys, ms | Typical | Slowest 1% | An echo beside it: typical | Slowest 1% | Failed |
|---|--:|--:|--:|--:|--:|
| Steady, seconds 10 to 20 | 26 | 102 | 39 | 334 | 0 |
| The push's worst 10 s | 33 | 2,802 | 67 | 2,261 | 6 |
| The worst 10 s as a tenth of the servers die | 29 | 4,325 | 46 | 2,736 | 0, and 69 in the next 20 s |
| The first 10 s of the loss | 90 | 1,253 | 63 | 381 | 0 |

The echo has no hedges and sends 91 messages where Tarn now sends 82, so Tarn can be quicker. Its own p99 of seconds shows that the network stalled in the two middle rows.

| | First run | Second run |
|---|--:|--:|
| From a push's start until it is served, under load | Never | 70 s |
| Failed writes | 10,377 | 0 |
| Saves' worst p99 beside the push | 13 s | 1.4 s |
| Copies that dropped out of sync beside it; leaders deposed | 45,000; 10 | 5,100; 0 |
| Failed reads, of 540,000 | 9,856 | 75 |
| Replicas rebuilt within 67 s, of 6,045 | 4,849 | All |
| The controller's loop in calm | 42% of a core | 20% |

Most of the 5,100 came from one node whose heartbeats were late, so that Kafka fenced it twice. All eight promises were kept again. **The drill still fails,** on its 75 reads. In each window that had some, the error shown is the client's own admission.

The pilot's push took 64 s this time, against 38. One of its three leaders lost half its time to its host, and the other two were done after 35 s. Its rebuilds again missed the drill's 67 s, with 1,118 of 1,180.

## What stands in the way

- **The push is at 3.5 times its limit, on log nodes that are half idle.** A leader took in 66 MB/s at best, and only for 12 s. Before that it climbed for 20 s, since each window now starts small. Afterward it fell for 25 s as the tasks ended, which is not explained.
  A push of hours has neither slope. At 66 MB/s the leaders sent 124 MB/s, so that rate is within 1.3 times the tunnels' limit.
- **A rebuild is within 1.3 times its limit** until 90% are done. Its tail is one slow machine, and nothing moves that machine's work elsewhere.
- **A read is at 2.2 times its limit, and the servers take under 1% of that time.** Only real network cards can show more.
- **The start and the swap wait for the slowest region.** A region's 40 relays should not share a machine, which this layout made them do.

## Questions for 3 × 300, before the work on the log's speed

Written before any machine was borrowed. One machine can't hold 900 servers with the optimising compiler, or 27 log nodes with cores of their own.

1. With the shipped JVM flags on every node, is the log's CPU still what runs out in a push beside the stream, or was that the drill's own doing?
2. On what does a log node, a server and a writer spend its CPU there?
3. After the work, with the same plan: what has each phase gained, and does any read or write fail?

## The table at 3 × 300, before that work

This is one run of commit `048debf3` with `trials/full-size/calm.toml`, on 151 machines of 4 cores, with TLS and 30, 50 and 80 ms between the regions. Ten servers share a machine, and a region has nine log nodes.
A region takes 150 reads of 100 keys and 3,333 writes a second, of 8 KB on average, and the push is 2.5 GB from 30 machines. Two things differ from [the last drill of this size](drill.md#3--300-with-wide-reads):
the servers have the optimising compiler, and the reads are halved. The columns are as above, and the limits again use 160 MB/s for a machine.

| Phase | Machines | Limit, and how it is counted | Half | 90% | Last | Computing | Sending | Disk | Taken by the host | Waiting, and for what | Why the last were last |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| 900 servers start | Servers | 24: the 9.6 s of CPU that each uses | 24 | 26 | 31 | 92% | 2% | 0% | 1% | 1% | Slower machines: 9 of the last 10 were on two |
| A push begins, under load | Log | 0.3: two commits | 5.7 | 5.9 | 5.9 | 42% | 18% | 2% | 3% | 35%, for the cut (2.3 s) and the topic (2.2 s) | No tail |
| It is written, with no other load | Log | 3: each log node sends 0.48 GB | 13.3 | 14.1 | 15.2 | 34% | 12% | 0% | 2% | 52%, for the pushers' windows | West's pushers, which are farthest |
| **It is written beside reads and the stream** | Log | 3.3 | 10.0 | 11.4 | 11.9 | 40% | 22% | 2% | 3% | 34%, likewise | The same |
| It is loaded | Servers | 1.5: each machine takes in 0.25 GB | 12.9 | 13.9 | 14.8 | 54% | 16% | 0% | 3% | 26%, for the log | No tail |
| It is swapped in, from its seal | Servers | 0.3: two commits | 2.3 | 2.4 | 2.7 | 59% | 15% | 0% | 3% | 22%, for west to be ready | No tail |
| A tenth of two regions is rebuilt | Servers | 32: the wait of 30 s, and the bytes | 44 | 48 | 53 | 32% | 13% | 0% | 1% | 53%, mostly for that wait | A slower machine had 3 of the last 4 |
| After a region and a zone die, lag is under 3 s | Servers | 3: Kafka's timeout | 6.5 | 9.0 | 12 | 27% | 12% | 0% | 2% | 57%, a third of it on the dead machines | The same machine, which was 13% idle |

The two rows on writing and the one on loading count from the moment at which the push had begun, and their shares include the seconds before it.

| One read of 100 keys, ms | Typical | Slowest 1% | An echo beside it: typical | Slowest 1% | Failed |
|---|--:|--:|--:|--:|--:|
| The first 10 s | 13 | 647 | 12 | 70 | 0 |
| Steady, seconds 10 to 20 | 8.7 | 27 | 8.6 | 51 | 0 |
| The push's worst 10 s | 15 | 190 | 15 | 60 | 0 |
| The first 10 s of the loss | 23 | 614 | 13 | 218 | 0 |

**The drill passed.** No read or write failed, all eight promises were kept, and all 2,101 rebuilds ended in time. The last one had left 44,478 writes unconfirmed.
So our belief that the log's CPU runs out at this load was wrong: its nodes were over half idle in calm, and a third idle in the push. The fixes to stalls, the halved reads and other machines lie between the two runs too, so the compiler alone can't be given the credit.

| Process | Cores in calm | Where they go, by `trials/full-size/Hottest.java` |
|---|--:|---|
| A log node, which leads 370 writes a second | 0.96 | Requests, and not bytes. Network threads take 28%, handlers 24%, followers 12%, syncs 10% and proofs of ends 10%. The cipher is under 3% |
| A server, for 100 writes and 28 messages of reads a second | 0.11, and its compilers | Its main thread takes 43%, folding and the log's reader a third, and reads 8% |
| A writer of 333 writes a second | 0.35 in Kafka's thread | The walk over all partitions takes 55% of that |
| A controller | 0.2 | Its review of all placements takes 60% |

So the work goes to what a write costs in requests, to the walks over partitions, to the pushers' windows, and to the connections that a crowd opens as it starts and after a loss.

## A question for two builds on the same machines

The run after that work had slower machines, and its push under load was slower too. Was that the machines, or the leaders' new windows? Only the two builds in turn on one set of machines can tell. A third of the size keeps each node's share.

## The table at 3 × 300, after that work

This is one run of commit `cd92c1d2` with the same plan, on fresh machines. **They were worse ones.** The same start took 18% more CPU, their hosts took 5% of the time in place of 2, and the echo's median p99 was 242 ms in place of 48.

| Phase | Machines | Limit | Half | 90% | Last | Computing | Sending | Disk | Taken by the host | Waiting, and for what | Why the last were last |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| 900 servers start | Servers | 28 | 28 | 30 | 36 | 91% | 2% | 0% | 1% | 1% | A slower machine, which lost 11%, had 6 of the last 10 |
| A push begins, under load | Log | 0.3 | 6.0 | 6.3 | 6.4 | 39% | 15% | 2% | 6% | 38%, for the cut (1.8 s) and the topic (3.1 s) | No tail |
| It is written, with no other load | Log | 3 | 11.3 | 11.7 | 11.9 | 35% | 13% | 1% | 4% | 48%, and for what was not measured | No tail |
| **It is written beside reads and the stream** | Log | 3.3 | 15.7 | 17.4 | 17.8 | 36% | 18% | 2% | 6% | 38%, probably for three log nodes that lost 20 to 37% to their hosts | Mostly west's pushers |
| It is loaded | Servers | 1.5 | 16.7 | 18.5 | 21.0 | 56% | 15% | 0% | 4% | 24%, for the log | No tail |
| It is swapped in, from its seal | Servers | 0.3 | 2.1 | 2.3 | 2.4 | 49% | 13% | 0% | 3% | 33%, for east to be ready | No tail |
| A tenth of two regions is rebuilt | Servers | 32 | 51 | 64 | 88 | 40% | 13% | 0% | 6% | 39%, mostly for the wait of 30 s | A slower machine, which was 11% idle, had 3 of the last 4 |
| After a region and a zone die, lag is under 3 s | Servers | 3 | 11 | 13 | 22 | 29% | 12% | 0% | 5% | 53%, a third of it on the dead machines | Four machines of east, two of them nearly full |

| One read of 100 keys, ms | Typical | Slowest 1% | An echo beside it: typical | Slowest 1% | Failed |
|---|--:|--:|--:|--:|--:|
| The first 10 s | 45 | 1,004 | 25 | 246 | 0 |
| Steady, seconds 10 to 20 | 13 | 144 | 14 | 224 | 0 |
| The push's worst 10 s | 14 | 420 | 14 | 291 | 0 |
| The first 10 s of the loss | 123 | 2,032 | 21 | 238 | 0 |

The drill passed again, with no failed read or write, all eight promises kept and all rebuilds in time. But saves took 4.1 s at p99 in the push, against 0.9, and the rebuilds' tail was longer.
A writer's thread fell from 0.35 cores to 0.14. A log node took 1.0 as before, and a server a fifth more, which fits the slower machines.

## Both builds on the same machines

`trials/full-size/third.toml` ran six times on 49 machines, with `048debf3` and `cd92c1d2` in turn. No read failed or was wrong. The runs were cut off before their records were written, so the promises were not checked.

| | Before | After |
|---|--:|--:|
| A push is written with no other load, s | 21.8; 19.8; 19.8 | 13.6; 14.1; 12.8 |
| It is written beside reads and the stream, s | 14.9; 14.5; 15.7 | 9.4; 11.0; 10.6 |
| From its start until it is served, s | 24.8; 30.1; 30.0 | 18.4; 26.4; 23.2 |
| Saves' worst p99 beside it, ms | 627; 602; 532 | 618; 815; 659 |
| Cores of a log node in calm | 0.97; 0.96; 1.03 | 0.87; 1.16; 0.87 |
| Cores of eleven servers | 2.13; 2.21; 2.21 | 1.97; 2.03; 2.01 |
| Cores of a generator | 0.75; 0.71; 0.77 | 0.57; 0.59; 0.62 |
| Reads' p99 in the first 10 s of the loss, ms | 301; 578; 395 | 170; 309; 383 |
| The echo's in that window | 52; 106; 88 | 87; 110; 91 |

In the second run of the new build, hosts took 12% of the log nodes' time. So a push is about 30% quicker, and saves beside it are a little slower. The slow push of the run above was probably its machines' doing. Rebuilds were not compared.

## What stands in the way at 3 × 300

- **A push is at 2.8 to 3.3 times its limit in those three runs, where it was at 4.4 to 4.8. The target is 2.** That limit counts only bytes. At 3 × 300 the busiest log node was only 7 to 19% idle in the push, so its cores are probably the nearer limit.
  Each task also has cold code and 27 new connections for a push of 80 MB. [The log's window](log-overload.md) has the rest.
- **A wide read's median window is within the floor,** at 0.83 and 0.41 times the echo's p99, since Tarn hedges and the echo doesn't. **The worst window is at 9 times,** and the target is 2.
  The worst are the first 10 s and those after a loss. In both, a generator's ten clients share four cores, and their reading threads waited for a core as long as they ran.
  After a loss each client also calls up to 100 dead servers a second, for as long as the state lists them as up. With that and half as many reads again, those threads took two to three times their CPU. Nothing was changed for that.
- **A log node's cost is its requests and syncs.** Cheaper bytes and fetches left it at about a core for 370 writes a second. [A write's cost](cost-of-a-write.md) and [cheap TLS](cheap-tls.md) have the profiles.
