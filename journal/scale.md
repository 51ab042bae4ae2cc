# Running on separate machines

## How many machines make one result

Percentiles can't be added, and a coordinator would be one more thing to lose in a fault test. So generators share only a
start time and a workload file, save whole histograms, and a command merges the files. Recorders do the same with histories.
A full history of a million keys a second would not fit, so the promises are checked on a third, lightly loaded dataset on the
same servers, while the generators check each value and version that they get.

## A push hurt reads fivefold, and the budget saw nothing

At 3 × 10, read p99 went from 12 ms to 42–53 ms during a push, with one-core servers 80% busy. The copy budget stood at
100 MB/s, because the server's own read p99 starts only once the read has a core.

| Option | Result |
|---|---|
| Another collector. The first guess, since G1 paused for 19 ms on average | With touched heaps and lower priority for copies, ZGC, Serial and G1 all gave 32–35 ms. Hedges hide the pauses |
| A fixed low rate | Not tried: it would slow good hardware by the same amount |
| Count late timers as suffering, and scale steps and the floor by cores | Chosen. At 3 × 40, 11–15 ms during a push against 10 without, but for one window of 29 |

The push takes 54 s rather than 35. Lower thread priorities were never measured apart from the touched heap.

## The stream queued behind a push

A push of 1.7 GB took 39 s with 70 ms between regions. The guess was that one producer was the limit, since a broker takes one
request at a time from a connection. A producer for each task left it at 34–44 s, and raised the stream's lag from 2 s to 6 s:
two brokers replicate all that they share through the same fetcher.

| Option | Result |
|---|---|
| Brokers of their own for pushes | More nodes and a setting. Not tried |
| More fetchers | Kafka assigns partitions to them by hash, so each would still carry both |
| Shift a push's copies by one broker in each region | Chosen. With three or more brokers a region no pair carries both. At 3 × 40 lag stayed at 1.6 s, and save p99 at 0.45 s |

The last figure is with 30–80 ms and other machines, so it is not a controlled comparison.

## Two hundred real servers on one machine

Twelve servers hide any cost that each pays alone. `tarn chaos --servers 68` found two.

**After a power loss the log took minutes to start.** Its nodes kept losing sight of each other, since their calls
timed out on a saturated machine. The first guess was Kafka's clients reconnecting without pause, but against a socket that
closes at once they made 3 connections a second. The same trial showed a waiting append using 11% of a core: it was offered
to the producer every 2 ms, and each refusal is an exception. Offers now slow to one in 100 ms, and the trial uses 3%.

**The client refused 606 of 18,893 reads while a lost region started again.** With 112 JVMs starting, reads took 50 to 170 ms,
which admission took for a queue of the client's own making, at only 115 reads a second. A modest rate is now always allowed.

`region-drain` also failed twice on 24 servers a region, at 3.2 s for a limit of 2. It read the servers' counters one after
another, so two rounds outlasted the limit. A round beforehand did not help; reading them in parallel gave 1.4 s.

## What did not work

- **Peak per server fell with size**, to 33–45% from 40 to 200 servers. See [fan-out](fan-out.md).
- **Overload collapses.** The first ramp at 3 × 200 used 400 clients, and goodput fell to nothing, with Tarn at a tenth of
  each core and the tunnels at the rest. Servers shed parts independently, so at a fan-out of 55 a small share shed fails nearly every
  batch-get, and failover after silence is outside the retry budget. Which matters more was not measured. This led to
  admission in the client.
- **Writes stalled for 11.5 s** when the region that led Kafka's quorum was lost at 3 × 40. See [log failover](log-failover.md).

## The history at 3 × 200, window by window

[The figures of 0.1.0](figures-0.1.0.md#one-history-at-3--200) have its events and verdicts. It ran before release 0.1.0, on the ring placement.
The columns are the p99 of each 10 s window, in ms. A write belongs to the window in which it was due.

| From second | | 100 × 1 KB | 1–20 × 15 KB | Save | Save-to-readable |
|---|---|---|---|---|---|
| 0 | Steady | 43 | 30 | 440 | 360 |
| 10 | | 29 | 21 | 494 | 362 |
| 20 | | 26 | 19 | 449 | 360 |
| 30 | Rollout | 29 | 22 | 430 | 373 |
| 40 | | 30 | 22 | 502 | 362 |
| 50 | | 40 | 30 | 618 | 387 |
| 60 | | 34 | 25 | 528 | 391 |
| 70 | | 30 | 22 | 498 | 391 |
| 80 | | 27 | 20 | 655 | 537 |
| 90 | | 28 | 20 | 512 | 377 |
| 100 | | 26 | 19 | 502 | 457 |
| 110 | | 40 | 33 | 524 | 385 |
| 120 | | 39 | 33 | 758 | 487 |
| 130 | | 36 | 31 | 758 | 672 |
| 140 | Leaders pause | 26 | 22 | 442 | 365 |
| 150 | | 21 | 16 | 578 | 455 |
| 160 | They wake | 26 | 18 | 1,004 | 451 |
| 170 | | 22 | 17 | 485 | 360 |
| 180 | Drain | 35 | 28 | 446 | 375 |
| 190 | Servers die | 51 | 37 | 438 | 233 |
| 200 | | 39 | 29 | 438 | 246 |
| 210 | | 45 | 34 | 436 | 221 |
| 220 | Rebuilds | 45 | 34 | 442 | 253 |
| 230 | | 41 | 30 | 442 | 230 |
| 240 | | 47 | 35 | 432 | 216 |
| 250 | | 41 | 30 | 428 | 379 |
| 260 | | 38 | 28 | 428 | 371 |
| 270 | | 36 | 27 | 442 | 257 |
| 280 | | 36 | 27 | 436 | 330 |
| 290 | | 33 | 26 | 485 | 358 |
| 300 | West serves again | 25 | 19 | 436 | 358 |
| 310 | | 20 | 15 | 3,490 | 913 |
| 320 | Region and zone lost | 72 | 58 | 4,194 | 1,794 |
| 330 | | 46 | 36 | 231 | 1,745 |
| 340 | | 46 | 36 | 241 | 469 |
| 350 | | 57 | 48 | 256 | 270 |
| 360 | | 54 | 44 | 251 | 259 |
| 370 | The zone restarts | 62 | 50 | 232 | 295 |
| 380 | | 57 | 45 | 233 | 375 |
| 390 | | 41 | 31 | 287 | 266 |
| 400 | | 40 | 30 | 256 | 250 |

In one window, at a swap, a reply reported its lag as unknown.

## One history with slices, at 3 × 12

Two recorders sent 400 batch-gets and 400 writes a second for 170 s, with 30 to 80 ms between the regions and no other load.

| Second | Event |
|---|---|
| 10 | A server in each region pauses for 20 s, and a push follows |
| 40 | The dataset goes from 3 replicas to 6 |
| 70 | All of west freezes, and a zone dies in both other regions. A push follows |
| 120 | All start again, west's servers with empty disks |
| 140 | The dataset goes to 4 replicas |

Every promise was kept, with no excused time. None of 69,393 reads failed, and every write was saved. At the loss of the
region the slowest save took 4.2 s, the slowest read 0.6 s, and the stalest read lacked a write 4.3 s old.

## A hundred servers starting on one machine

When a hundred servers start at once, they starve the rest of the machine. In `region-loss` Kafka then lost its second copy
for about 20 s, and a fifth of the run's writes were not confirmed; no read failed.
