# One queue in a server

## The problem

A server's queue was in its sockets, where it can't be seen or reordered. `Shedder` held it at 10 ms for all datasets together, so a quiet dataset waited
as long as the loud one ([H1150](bugs/H1150-slow-reads-beside-an-overload.md)), and little was answered as an overload began ([H461](bugs/H461-first-half-second-of-an-overload.md)).
`Shares` and `HotPrefix` decided who was refused, but not who waited. A prototype that took gets out of the sockets had cut the quiet reads over 5 ms from 39–65% to 1%.

## The design

`GetQueue` has a `Line` for each dataset and popular prefix. The disk uses the same `Line`, and a quota is a floor under its cutoff. The wait travels in the trailer that 0.5.0 already reads, so nothing is negotiated.
The simulation sends a fifth of its clients' gets through the queue, and the client's tests run it in `FakeThread`.

| Option | Verdict |
|---|---|
| Answer a line's highest priority first, as the prototype did | Not built. By reasoning, a job with a fixed number of reads under way fills the line with its lowest priorities, which then starve. Near the capacity it also lengthens the tail |
| Order by arrival minus a time for each halving | Not built. That is an integral controller whose gain is either too high for late news, or so low that it starves too |
| Evict the lowest whenever the backlog passes half of a timeout | Built first, and dropped. See the table |
| **Order of arrival, a cutoff that follows a debt, and a jump to the measured load** | Chosen |

## What each step gained

These are real clients of 0.5.0's design before the real queue in simulated time ([the program](trials/QueueExploration.java)), one run each. A refusal costs half a get, and the timeout is 100 ms.
"Onset" is the share of the capacity that 300 clients had answered in the first three half seconds at ten times the peak. "Hiccup" is the reads that failed when two servers at 72% were ten times as slow for 70 ms.

| Step, each on top of the last | Onset | Hiccup |
|---|---|--:|
| `Shedder` | 43 and 13 in the first, for 100 and 1,000 clients | 197 |
| Evict at half of the timeout, and refuse at once | 8, 14, 32 | 11,281 |
| Refusals wait and get a share of the time, and one calm get in 32 is queued to learn the pace | 63, 76, 4 | 1,706 |
| Jump to the measured load, in place of evicting | 66, 69, 56 | 85 |
| The pace is a geometric mean | 66, 71, 57 | 65 |
| Probes wait behind the longest line | 71, 75, 90 | 140 |
| As landed, after the tuning below | 62, 79, 99 | 148 |

- **Refusals.** With a tenth of the time, the onset was 77, 56, 72, but 1,000 clients with a timeout of 700 ms heard nothing for a second, and made 3,271 calls abroad. With 0.8 it was 53, 88, 71. The share is 0.4, and grows as they wait.
- **The backlog's gain.** At one halving for 300 ms of backlog, 1,000 clients at three times the peak swung between 46 and 104%, and waits reached the timeout. At one for 100 ms they stay between 72 and 102%.

## Wrong guesses

- **That a probe should skip the queue.** A client stops sending to a late server until a later call is answered. A quick probe let it start again before it had heard the cutoff.
- **That an arriving get's timeout could bound the line.** One get with 20 ms left cut everybody's backlog to 10 ms.
- **That a pace is a ratio of sums.** A past of far cheaper gets then outweighs the present for good.
- **That a turn's time is its tenant's.** A pause of 40 ms in a quiet dataset's turn made it wait for 80 ms afterwards. A turn now counts for 2 ms at most.
- **That a window's gets arrived in that window.** After two pauses in a row, what had piled up passed for a steep overload.

The last two were found after the run below, by reading it and a run of CI. Each has a test that failed before.

## On real processes

`tarn bench clients overload --regions 1 --clients 100` on a 32-core virtual machine, one run each. The new side also has that day's client and network layer.
The host withheld 0.5 to 1.1% of the time from the old run and 1.3 to 3.3% from the new, so both are marked doubtful.

| | Peak | Times | Answered | In the first half second | Quiet reads that failed, of 6,000 | Their p99 |
|---|--:|--:|--:|--:|--:|--:|
| 74d58fa6 | 28,782 | 3 | 98% | 85% | 64 | Failed |
| | | 10 | 93% | 83% | 21 | 80 ms |
| 6643b0f0 | 27,763 | 3 | 89% | **56%** | **0** | 5.1 ms |
| | | 10 | 90% | **97%** | **0** | 6.9 ms |

So the quiet dataset is now safe, and **narrowly misses 5 ms. The loud one lost 3 to 9 points, and the first overload began worse than before.** That overload is the process's first, so
cold code is one suspect, and the false jumps above are another. Neither was isolated. An earlier run of the old code had 56% at ten times, so single runs vary by as much.

A quiet get waits for the turn under way, which with refusals and a rest is up to 2.5 ms. The live threads also take a tenth of a full core, in slices of 3.5 ms. Shorter turns were not tried.

## The calm path

A calm get pays for one comparison, and every 32nd for a copy, a second parse and a turn. [Alone](trials/QueueCalmCost.java), with 100 keys, that is 25 to 35 ns of CPU a get once compiled, in five rounds.
Answering such a get takes about 100 µs. **The cost in a real server is not measured.** A pair of ladders with and without the queue ran at a load average of 300, and every trial was void.
Near the capacity far more than one get in 32 is queued, and replies share fewer writes, which may be part of the loud dataset's loss above.

## Readers that arrive with their sessions

`tarn bench clients arrivals --peak 1000 --server-cores 1` ran once, on five cores of that crowded machine, which shows only that it works. No read failed in the swap. In the rollback 43 of 2,696 visitors' reads did,
33 of them because no replica caught up with the session within 100 ms. `kill`, and `overload` and `faults` with TLS and 15 KB, have not been run with the queue. Nor have the cases of H450 and H1400.

## Size

The queue with `Admission`, `Quotas` and `Turns` has 17 named numbers where the old classes had 35. **It has more lines,** 780 against 638, since gets now have to be stored, scheduled and sent later.

## Left

- Lines belong to threads, so a dataset's cutoff differs between a server's threads.
- The wait in the socket is still an estimate from turns. It decides whether to queue and what is reported, and no longer who is refused. Only `RehearsalTest` and the end-to-end tests run it together with the queue.
- A hot prefix now fills its thread. On a core that several servers share, that slows the others more than the old limit did, which left the core idle.
- Small reads wait in the same line as their dataset's large ones.

## Two checks that had been weakened

`GetQueueTest` now runs on `Turns`' real estimate, with hiccups both within turns and between them. Those cases passed as the code was.

The starved thread did not. The old test's thread was always full, and up to 15 waiting gets were no queue. Given that load, the line set a cutoff of up to one halving from 8 gets on.
Raising the 8 to 16 alone made a backlog jump between nothing and 32 ms in a real overload, and failed a case of `OverloadTest`. So a backlog now begins at 16 gets, and lasts until the line is empty.

## Can a line go on refusing?

No. In simulated time, after 3 to 160 times the capacity and with stalls of 300 ms, it refused nothing once the load had fallen. The cutoff that it tells was gone after 0.4 to 2.1 s.
Beside a hot prefix a quiet dataset was never refused, and heard a cutoff only after stalls of 1 s. CI's failure was [the client's](bugs/H1710-a-stall-was-taken-for-an-overload.md).

## Measured again

These are single runs on a quiet 32-core virtual machine, of `tarn bench clients overload --regions 1 --clients 100 --peak 28000`.

| | Times | Answered | In the first half second | Quiet reads that failed | Their p99 |
|---|--:|--:|--:|--:|--:|
| As landed | 3 | 94% | **53%** | 0 | **5.6 ms** |
| | 10 | 100% | 100% | 0 | 3.9 ms |
| Without speculation, see below | 3 | 87% | 72% | 0 | 7.6 ms |
| | 10 | 92% | 79% | 0 | 4.4 ms |

The two fixes did not mend the first overload's onset. It is probably not the server's: [a plain sender](trials/DirectGets.java) got as much in a server's first quarter second of its first overload as later, in four of four runs.
So the next suspect is the generator's and the client's own first overload.

With `--tls --value-bytes 15360 --peak 600`, on 11 cores and without speculation, no quiet read failed, and their p99 was 7.4 and 7.5 ms. About 1,750 reads a second were answered, so that is the true peak,
and the two loads were only 1 and 3.4 times it.

## Compiling without speculation

A server's first backlog threw away compiled code in `Turns.workAndEnd`, Micrometer's histogram, `ReplySlabs.lend` and `GatheredFrames.reserve`. The guess was that this explains the slow seconds after a neighbour's death,
and that `-XX:PerMethodTrapLimit=0 -XX:-UseTypeSpeculation` could replace all rehearsed rare branches. **It lost.**

| | With speculation | Without |
|---|---|---|
| The read thread's time, 100 keys of 1 KB; first flag only, three pairs in turns of 100 ms | 1 | 1.04 to 1.07, and 1.07 to 1.11 without the `dontinline` boundaries |
| The same for one key | 1 | 1.01 to 1.05 |
| Reads that failed in `bench clients kill --regions 1 --peak 28000` | 1,704 | 6,372 and 12,859 |

The runs without it logged no deoptimisation on the survivor that was watched, so those are not the cause. That server's read thread took 70 to 94% of its core, and other threads up to a further quarter.
That `--peak` is the rate of a saturated server, so the survivors are nearly full. The run with speculation failed all its reads within 0.4 s, which looks like [H1730](bugs/H1730-a-read-thread-spins-on-the-compiler.md). The first two traps were removed where they arise, by one task object and by never recording a bucket's exact bound. That was not timed.

**A lead.** From 1 s into an overload `Rests` gives the optimising compiler a third of the core. The plain sender's answers fell by a fifth to a half in just that quarter second, in most of eight overloads, and the compiler
had 12 to 20% of a survivor's core while its reads failed. A tenth was tried, in two starts each at 9,000 gets a second without a cache. In seconds 10 to 12 it answered 5,800 and 8,300 a second, against 6,200 and 8,600. In a later overload it answered 7,000 and 9,300, against 7,600 and 10,200.
So it showed no gain, but [H1730](bugs/H1730-a-read-thread-spins-on-the-compiler.md) struck in those runs. Repeat them.
The lead was right for kills: [the rests kept a survivor's backlog from draining](kills.md), and now begin only once it sheds.

## Arrivals

`tarn bench clients arrivals` ran three times on five shared cores, so its latencies say nothing. The resident readers failed no read.

| | Visitors' reads that failed in the swap, and in the rollback |
|---|---|
| One region, 660 reads a second | 0 and 0 of 3,334 |
| One region, TLS and 15 KB, 55 a second | 0 and 0 of 305 |
| Three regions, 550 a second | 35 and 54 of 2,741 |

All of those found no replica that had caught up with their session within 100 ms. Their writes are 20 ms old, and all log nodes and the other regions' servers shared one full core. Run it on a large machine before changing anything.

## Size, against 0.5.0

The server's admission, rests and rehearsal had 1,679 lines and 89 named numbers. They now have about 1,890 and 69, without `CoreAlarm`, which H1730 made 35 lines and two numbers longer. **The target of fewer lines is missed.** The rehearsal is 514 of them, and [has to stay](start.md#what-stays).
