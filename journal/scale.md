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

## The history at 3 × 300

[The manual](figures-0.2.0.md#on-many-machines) has the set-up and the verdicts. These are the p99 of all 128 generators' reads
together, in ms; "Failed" means that over 1% did. The last column is for the slowest region, west included while it was slow.

| From second | | One prefix | 1–20 × 15 KB | From anywhere | Failed reads | Save | Save-to-readable |
|---|---|--:|--:|--:|--:|--:|--:|
| 0 | Steady | 32 | 41 | 89 | 0 | 479 | 485 |
| 10 | | 28 | 35 | 67 | 0 | 457 | 483 |
| 20 | | 27 | 34 | 56 | 0 | 453 | 485 |
| 30 | The recorded dataset is pushed | 29 | 37 | 94 | 0 | 451 | 494 |
| 40 | | 28 | 35 | 57 | 0 | 449 | 485 |
| 50 | The others' pushes arrive | 32 | 39 | 63 | 0 | 451 | 508 |
| 60 | | 35 | 45 | 71 | 0 | 440 | 522 |
| 70 | Served at 71 and 90 | 29 | 36 | 58 | 0 | 432 | 498 |
| 80 | | 28 | 37 | 71 | 0 | 432 | 545 |
| 90 | | 26 | 32 | 52 | 0 | 442 | 483 |
| 100 | | 25 | 32 | 50 | 0 | 434 | 510 |
| 110 | 20 servers a region pause | 46 | 67 | 231 | 0 | 440 | 457 |
| 120 | | 27 | 33 | 60 | 0 | 432 | 518 |
| 130 | They wake | 41 | 64 | 256 | 0 | 459 | 461 |
| 140 | | 24 | 29 | 49 | 0 | 444 | 500 |
| 150 | West is drained | 36 | 47 | 116 | 0 | 440 | 483 |
| 160 | Three machines die in each other region | 1,012 | 1,688 | Failed | 25,406 | 451 | 754 |
| 170 | | 827 | 1,458 | Failed | 33,316 | 436 | 467 |
| 180 | | 778 | 1,524 | Failed | 33,768 | 440 | 487 |
| 190 | Rebuilds | 860 | 2,441 | Failed | 57,011 | 446 | 1,163 |
| 200 | | 490 | 848 | Failed | 18,002 | 444 | 614 |
| 210 | | 48 | 150 | 967 | 220 | 428 | 446 |
| 220 | | 35 | 45 | 108 | 0 | 449 | 479 |
| 230 | | 35 | 45 | 107 | 0 | 446 | 446 |
| 240 | | 36 | 49 | 104 | 0 | 453 | 444 |
| 250 | West serves again | 26 | 32 | 53 | 0 | 436 | 483 |
| 260 | | 24 | 30 | 44 | 0 | 438 | 506 |
| 270 | 400 ms to west | 25 | 31 | 54 | 0 | 4,358 | 8,225 |
| 280 | | 2,114 | 57 | 494 | 303 | 243 | 7,438 |
| 290 | | 864 | 37 | 121 | 0 | 215 | 5,767 |
| 300 | | 1,630 | 41 | 161 | 0 | 215 | 6,914 |
| 310 | West and a zone of each other region are lost | 582 | 889 | 2,056 | 828 | 226 | 4,719 |
| 320 | | 700 | 1,499 | Failed | 25,858 | 216 | 453 |
| 330 | | 512 | 983 | Failed | 10,018 | 201 | 496 |
| 340 | | 647 | 1,606 | Failed | 39,482 | 197 | 444 |
| 350 | | 664 | 1,466 | Failed | 44,073 | 199 | 500 |
| 360 | The zone restarts | 639 | 1,368 | Failed | 39,013 | 209 | 477 |
| 370 | | 463 | 1,081 | Failed | 8,159 | 264 | 5,079 |
| 380 | | 451 | 979 | Failed | 3,715 | 217 | 516 |
| 390 | | 118 | 160 | 257 | 0 | 205 | 498 |

From 280 to 310 west's servers lagged by over 5 s, so its clients could turn to regions 400 ms away; that is the likely cause of
those tails. The recorded dataset's slowest save, 6.1 s, was in the first window, and was not explained.

### What the rehearsal changed

The same scripts ran at 3 × 30, with batches of 10 keys so that a key cost as many messages. Every promise was kept, none of
5.5 million reads failed, and p99 was 7 to 26 ms.

| Finding | Change |
|---|---|
| With a fifth of the keys at 15 KB, the bare echo collapsed at 1.5 times the load | Equal numbers of requests for the three datasets |
| One machine of 8 cores took in 150 MB/s but not 300, and was over 80% idle at both | Many generators of 3 cores in place of few of 8 |
| The echo's median was 3 ms, so a hedge after 2.5 ms doubled much of its traffic | The floor is the best of 3 ms, 6 ms and no hedging |

**A wrong guess:** that equal messages for each machine make a fair rehearsal. At 3 × 300 the floor was two to four times that of the
better machines at 3 × 30. A request waits for the slowest of 63 parts and not of 7, and each machine has ten times the connections.

### Why the echo of 0.1.0 was slow

At 3 × 200 Tarn's own echo had a p99 of 42 to 56 ms, where one in C had taken 11 ms on 128 machines. The suspects were Java and the
lack of hedging. But here the C echo, on 254 machines, took 26 ms without hedging, 43 and 70 ms with it, and 175 to 306 ms at
1.5 times the load. So the network alone gives such figures once hundreds of machines are busy, and near its limit hedges
make them worse. The two echoes were not run side by side.

### What it showed about Tarn

**A dead machine's load lands on two others.** This follows from the planner and fits the windows; each machine's load was not
recorded. The planner forms slices from servers of equal rank in each zone, so the ten servers
of one machine share all their slices with the same two machines. A tenth of the servers dying therefore did to those machines what
the loss of a whole zone does, and reads failed from second 160 until the rebuilds had spread the load. Drawing a machine's slices
from many machines would have added 5% to each, and not 50%. That is not built. The two servers of a slice are also the only sources
of a rebuild in their region.

**Past the network's limit, goodput fell by up to a quarter**, and the median read from anywhere took 0.3 to 6 s.
