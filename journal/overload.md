# Overload is refused in the client

## The problem

At 3 × 200 servers, goodput under overload fell to nothing. Each server shed its parts by itself, so at a fan-out of 55 a
small share shed failed nearly every batch-get, and all its other parts were wasted. On one machine goodput was 78%, and
a dataset beside one that was over its quota had a p99 of 233 ms: the loud one got 9,000 of its 92,000 keys a second,
and the servers spent their core on refusals and on parts of reads that failed anyway.

## Options

| Option | Result |
|---|---|
| A priority that all parts of a request share | Not built. A refusal still costs a message, which at one or two keys a part is nearly all that a read costs. And a server can't see a queue in the network or in the client |
| Deadlines in the request | Not built. They drop work only once it is 10 s old |
| A limit from latency over its recent minimum, as in TCP Vegas | Not built. Under lasting overload the minimum drifts up, and each client that measures it anew raises it for the others |
| Refusing at random by the share of reads accepted | Not built. With a margin small enough to protect a neighbour, it takes tens of intervals to recover |
| **A window of 1,000 / wait, a queue in the client, and a rate for quotas** | Chosen. It needs no history and no message. The figures are [those of 0.1.0](figures-0.1.0.md#overload) |

The queue is first in, first out. Newest first would answer sooner, but starves a caller that keeps thousands of reads
outstanding and is not overloading anything.

## What went wrong on the way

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
