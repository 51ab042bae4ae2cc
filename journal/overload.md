# Servers control overload

`Shedder`, `Shares` and `HotPrefix` have since given way to [one queue](queue.md), and a client now [tells a stall from an overload](bugs/H1710-a-stall-was-taken-for-an-overload.md).

## The problem

Until 0.3.0 each client limited itself by its own latency ([below](#the-first-design-a-limit-in-each-client)). That works for one busy client. But every client
was allowed a least load, and a crowd's least load is an overload: 100 clients had a tenth of one client's reads answered ([H118](bugs/H118-crowd-collapses-under-overload.md)).
And latency can't tell a queue from a longer route ([O11](bugs/O11-reads-beside-heavy-work.md)).

The roofline is the servers' capacity. A refusal costs a server about as much as a small read, so at ten times the peak no rule in the server alone comes near that. The excess must stay in the clients,
and all servers must turn down the same reads.

## Options

| Option | Result |
|---|---|
| Drop only what has expired, and keep the clients' limit | Built as a first step. 100 real clients had 106% of the peak answered, but 3,243 and 5,087 reads still failed from 2 s after the end |
| Report the queue's length, and let each read draw the queue that it tolerates | Not built. By calculation one busy client swings between a full and an empty queue, since the report is as late as the queue is long |
| A window in each client that follows the reported queue, and may be below one | Not built. One hot server would throttle a whole dataset, and parts would still be shed independently |
| **A random priority for each read, and a cutoff that each server sets and reports** | Chosen. Quotas, hot prefixes and the disk's queue use the same cutoff, so `ReadWindow`, `Throttle`, the limits by prefix and the guessing of routes all went |

A fixed window of 32 MiB for each thread remains in the client, because a server can't see that the client's own thread or link is the limit.

A server of 0.3.0 reads the priority as a held value of the first key, at a position that no stream reaches. So nothing is negotiated.

## What each step gained

These are real clients and the real `Shedder` before a simulated queue ([the program](trials/CutoffExploration.java)). A refusal costs half a get, and the timeout is 100 ms unless
said. Figures are the share of the capacity that was answered in time, by half second, from one run each.

| Step | Case | Before | After |
|---|---|---|---|
| Listen for a reply for 3 s, whatever the timeout. Behind a long queue every refusal had come too late to be read, so no client ever learned the cutoff. Together with not judging a get's cost while a backlog is dropped | 100 clients, 3 times | 0%, even after the overload | 90 to 98% |
| Set the first cutoff in one step, lower it slowly, refuse nothing while the queue is short, and send nothing to replicas that are all silent. Tried only together | 1,000 clients, 10 times | Mostly 0% | 65 to 90% |
| Take the part that drains the queue out of the integral | 200 clients, 30 servers, 10 times, the third half second | 57% | 95% |
| Count the queue's growth in proportion, with one gain up and down. [The loser](trials/cutoff-quick-to-rise.patch) rose at each pause by more than it fell | `ShedTurnsTest`, a pause of 20 or 40 ms four times a second | 76%, 70% | 98%, 92% |
| Drain over 400 ms, not 200 | One client, 60 ms away, at twice the capacity | 80 to 93%, p99 250 to 600 ms | 97%, p99 150 to 190 ms |
| Stop waiting once reads have outrun answers for 1.5 s | 100 clients, 10 times, a timeout of 10 s | 13 times the capacity was sent in one half second | At most 2.3 times |

With all of them, from the fourth second on:

| Servers | Clients | Answered reads a second for each client | 3 times | 10 times |
|--:|--:|--:|--:|--:|
| 6 | 100 | 40 | 94 to 101% | 95 to 99% |
| 30 | 200 | 20 | 92 to 99% | 91 to 100% |
| 6 | 1,000 | 8 | 88 to 98% | 85 to 97% |
| 6 | 1,000 | 4 | Not run | 51 to 94% |

## Wrong guesses

- **That a cutoff should rise faster than it falls.** It did well against a smooth queue, and gave 79% on real processes with 1,000 clients. Pauses were the suspect, and a simulation with pauses showed the same loss.
- **That a faster gain behind a long queue would help.** It made the swings with long timeouts last longer.
- **That waiting reads should gain priority steadily.** With four halvings the backlog flooded the servers. With one, a job that keeps 1.5 s of work under way had reads starve.
  With five, a few clients got all their reads in by waiting 2.3 s, at the others' cost. Now the gain comes late, and a client tells a job from an overload by whether reads outrun answers.

## The first seconds

Most reads failed in the first 1 to 2.5 s of a tenfold overload, and patient clients that heard nothing for 1 s went abroad. A trace of one server showed three causes.

- Clients sent about 2 s of work before the cutoff reached them, since the reply that carries it waits in the same queue. Any answer, however old its call, had counted as a sign of health.
- Hedges raised the first 25 ms from 10 to 17 times the capacity, as each of 1,000 clients spent its small reserve.
- While the backlog was dropped, few gets passed, so the cutoff fell. A second flood followed.

This is the share of the capacity that was answered in time, by half second, with 6 servers at ten times the load. Probes wait in the simulated queue here, as they do in a socket.

| Change, by itself | 100 clients | 1,000 clients | Calls abroad from 1,000 clients with a timeout of 10 s |
|---|---|---|--:|
| None | 14, 37, 61, 99, 92 | 13, 57, 39, 75, 88 | 1,781 |
| The cutoff doesn't fall behind a backlog of 60 ms | 14, 66, 94, 100, 94 | 13, 47, 100, 79, 82 | 1,767 |
| Until its cutoff is known, a server that is 25 ms behind gets nothing more | 30, 67, 88, 102, 94 | 13, 55, 66, 85, 92 | 870 |
| No hedge goes to a server that is late itself | 14, 40, 69, 101, 94 | 13, 59, 36, 87, 96 | 29 |
| **All three** | 32, 99, 91, 101, 94 | 13, 79, 96, 86, 89 | 0 |

I first took the second change for useless. The simulated probes were answered at once, and so cleared every suspicion. That is still true of a disk's queue, where it gains little.

Two designs were not built. A server could announce its cutoff on all connections, but a real loop answers each of them within one turn anyway. A client could ask a silent server
on a second connection whether it lives, but a thousand handshakes are the last thing that an overloaded server needs.

## Quiet datasets beside a loud one

One cutoff for a thread refused the same share of every dataset. In `hot-prefix --short` a dataset of 200 reads a second lost 236 of them, and none once `Shares` lowered each tenant's cutoff
by how much less it asks for than the loudest. Demand is estimated from what passes, times the halvings that it has passed. Other prefixes' reads also no longer give up early because the hot one's did.

## A silent slice, and short timeouts

A read waited 250 ms before it left a silent slice. It now leaves after a fifth of its timeout, but only while other servers of the region answer and report no queue.
If the whole region is silent there is no such evidence, and an overload begins just the same way. There the wait of 1 s stays.

## Left

- The first half second of a tenfold overload still loses most reads.
- With 1,000 clients that each get only 4 reads a second answered, the cutoff swings, and 65 to 80% are answered. Each hears of it too seldom.
- A retry that is answered is refunded, so that a burst which is shed whole loses nothing. A job with 1.5 s of work under way made 1.45 times the usual calls.
- The queue is estimated from turns. Receive timestamps from the kernel would be exact.

## On real processes

`tarn bench clients overload` on a quiet 32-core virtual machine: three servers of one core, 100 keys of 1 KB, a timeout of 100 ms, one run each. The peak is the most that was answered in steps of 2 s.

| Code | Clients | Peak, reads a second | Answered at 3 times | At 10 times | From 2 s after |
|---|--:|--:|--:|--:|---|
| The clients' limit, and servers that drop what has expired | 100 | 26,544 | 106% | 106% | 3,243 and 5,087 reads failed |
| The cutoff that was quick to rise | 100 | 22,419 | 117% | 110% | p99 1.2 and 1.3 ms, none failed |
| The same | 1,000 | 28,330 | 79% | 80%, but the generator reached only 7 times | p99 1.1 ms; 419 failed after the second |

With the three changes above, one run of 1,000 clients had 97% and 106% of a peak of 22,197 answered, and 92% and 79% in the first second. The generator reached 8.5 times, the servers were 85% busy,
and nothing went abroad. From 2 s after the larger overload 138 reads failed, perhaps because the generator was still catching up. **The answered rate, about 22,000 to 23,500 a second, is no higher than in the run that had 79%.**
The search for the peak varies from 22,000 to 28,000, and that decides the share.

In the table, at 100 clients the old limit answered more reads, 28,100 a second against 26,200. Each of those clients had 265 reads a second, which is above its least allowance, so that case doesn't show H118.

## The first design: a limit in each client

### The problem

At 3 × 200 servers, goodput under overload fell to nothing. Each server shed its parts by itself, so at a fan-out of 55 a
small share shed failed nearly every batch-get, and all its other parts were wasted. On one machine goodput was 78%, and
a dataset beside one that was over its quota had a p99 of 233 ms: the loud one got 9,000 of its 92,000 keys a second,
and the servers spent their core on refusals and on parts of reads that failed anyway.

### Options

| Option | Result |
|---|---|
| A priority that all parts of a request share | Not built. A refusal still costs a message, which at one or two keys a part is nearly all that a read costs. And a server can't see a queue in the network or in the client |
| Deadlines in the request | Not built. They drop work only once it is 10 s old |
| A limit from latency over its recent minimum, as in TCP Vegas | Not built. Under lasting overload the minimum drifts up, and each client that measures it anew raises it for the others |
| Refusing at random by the share of reads accepted | Not built. With a margin small enough to protect a neighbour, it takes tens of intervals to recover |
| **A window of 1,000 / wait, a queue in the client, and a rate for quotas** | Chosen. It needs no history and no message. The figures are [those of 0.1.0](figures-0.1.0.md#overload) |

The queue is first in, first out. Newest first would answer sooner, but starves a caller that keeps thousands of reads
outstanding and is not overloading anything.

### What went wrong on the way

The simulated figures are from `OverloadTest`: 50 clients offer 3,000 reads a second to servers that can answer 1,000.

- **Hedges doubled the load at the onset.** Each client had a reserve of 100, and its 90th percentile rose more slowly than
  the queue. 3,488 of a possible 6,000 reads were answered in the first 6 s. Not hedging while the latest answer was about
  as slow made that 5,672.
- **The curve alone broke Served.** With 204 servers starting on one machine, reads took 50 to 170 ms whatever the client
  did. Its window allowed 35 to 100 reads a second of its 115, and 606 of 18,893 were refused. One client can't tell that
  from being one of a crowd, so a modest rate is now always allowed, until waits reach half a second. The crowd pays:
  its answers take 0.6 s rather than 0.3, and goodput dips to 60% for a second at the onset.
- **Lifting that allowance only after 2 s of long waits** was too late. The queue was 6 s long by then, reads failed over,
  and goodput fell to nothing.
- **A server that answered once after a part was sent was never silent for that part,** which then waited 2 s for a dead
  server. Silence now counts from the last answer.
- **The scenario had stopped biting.** Queued reads share messages, so saturated servers answer 2.5 times the rate at which
  they are quick. Three times that rate was only 1.2 times their capacity. The peak is now the saturated rate.

## Writes

There were two collapses. Kafka's producer took whatever it was offered, so past a partition's capacity its queue grew until
records expired in it. And the line in which writes waited for a dataset's stream to open had no bound, and encoded each on
one thread. At 450,000 a second it never emptied, so that run had not been measuring the log at all.

| One run each, on 10 cores | Before | After |
|---|---|---|
| 8,000 a second of 15 KB to three partitions, 80 ms apart; the fourth 10 s | 1,024 saved a second, p99 20 s | 4,414, p99 1.0 s |
| 450,000 a second of 200 B on a cluster just started | None saved within its window, reads failed, and the run was stopped after 150 s | 211,000 to 286,000 saved a second |

| Option | Result |
|---|---|
| Refuse in the log's appender | Not built. It sees records, so a batch would be partly saved, which a gateway must report as unknown |
| Refuse once the oldest write is some seconds old | Not built. A failover looks the same, and by then ten times the load has queued ten times that wait |
| Limit the queue to what was saved in the last seconds | Not built. Just after a stall that is nothing |
| A window that follows delay, as for pushes | Not built. The stream would yield as much as the pushes that should yield to it |
| **Fixed limits in flight, a patient line, and shedding once patience has failed** | Chosen. It estimates nothing. The price is up to 10 s of slow saves at the onset |

The simulated clock showed none of what went wrong at 450,000 a second:

- **Shedding the line one waiter at a time** never caught up, since newcomers joined its end. A quarter was saved, all
  late. The line is now set aside whole.
- **A line of 1 GB, and 1 s of calm,** saved 45,000 to 183,000 a second. The heap held 9 GB, and callers stalled for the
  collector and on the line's lock. A cap of 448 MiB, 5 s of calm and no lock on the usual path were tried only together.

With two of three log nodes paused for 11.5 s, 45 requests of 500 KB each went through HTTP, Redis and the Python client. Of
each, 34 were saved, and 11 were refused as `OVERLOADED` and later read as absent. `tarn write` and `tarn ingest` each saved all
4,000 rows of 50 KB through the same pause.

The line and its counts were first two classes, with atomics and no lock on the usual path. Room was checked and taken in two
steps, so callers on several threads could pass the limit together. They are now one queue under one lock, which is held only
to count. The rates above were measured before that change.

## A hot key

| Option | Result |
|---|---|
| Copy hot keys to more servers | Not built. A copy needs its partition's position and lag, so it is another kind of replica |
| Cache in the client | It is optional, since it trades lag for load |
| **Share the read that is under way** | Chosen. It adds at most a round trip of lag, and says so |

Sharing starts only once a read of the key was slow, so a healthy read pays for one look at a table. In `OverloadTest`,
a key that is read 13 times as often as its replicas could answer leaves p99 under 6 ms.

## A new process's first read

It took 8 to 14 ms, and later ones 3. The guess was unloaded classes, but few were loaded. Reading absent keys
beforehand changed nothing, even 30 times 100 of them: the time went to interpreting the code that hashes keys and
checks values. Real values would cost the servers and the dataset's quota, so `connect` rehearses against stand-ins.
On the same machine the first read then took 3 to 7 ms. A few classes of the buffer pool still load with the first large reply.
In `sick-server`, without the rehearsal, it took 21 to 25 ms.

## On a slower machine

`tarn chaos overload` at commit `ab273c9`, on 18 cores:

| | Target | Measured |
|---|---|---|
| Peak | | 493,000 keys/s |
| Goodput at three times the peak | 85% | 130% |
| The servers' memory, before and after | Flat | 2.6 and 2.7 GB |
| p99 from 5 s after the end, at 0.3 times the sustainable rate | 5 ms | **Missed:** 5.4 ms |
| A quiet dataset's p99, while the loud one sends three times the peak against a quota | 5 ms | **Missed:** 12 ms |

There four JVMs on one core had a p99 of 5.8 ms even without overload, so the misses are more likely the machine's than the
code's. Goodput can pass 100% because the more reads queue, the more share a message.

## Reads that fail after an overload's end

One run of `overload --short` failed 54 reads from 5 s after the overload, as a benchmark had failed 138 from 2 s after. A second run, which passed, counted reads as they entered the client. The generator was saturated,
and went on at the full rate for 1.1 s past the end. Refusals stopped a second after it did. It may fall behind by its patience, which in the scenario is the whole margin of 5 s.
That this was the cause in the failed runs is inferred, and was not seen.

The generator now counts a read as failed if it is still unsent 0.2 s after a step that cuts the rate more than fivefold. One run since has passed.

Both short scenarios fail if other processes take half or more of the core that their four slowed servers share. The quiet readers alone then ask for more than an even share.
