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
