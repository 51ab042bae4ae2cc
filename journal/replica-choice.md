# Choosing replicas in the client

## The problem

A 100-key read waits for its slowest part, so one paused server sets the tail of nearly every request. The client also
pays for each message, and for whatever it does per key.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Wait for the controller to call a server down | Takes seconds, and never notices one that limps or that only this client can't reach |
| The least loaded replica for each key | Spreads a batch over as many servers as possible |
| Replica groups, as in Venice: a batch stays in one group | With [slices](fan-out.md) the greedy cover sends as few messages, and one slow server doesn't spoil a whole group |
| Hedge after a fixed delay, and remember nothing | Every request to a paused server pays the delay, and soon spends the budget |
| **Penalties from what the client sees, a greedy cover among equals, and probes off the request path** | |

## What decided the details

- Suspicion comes after about 2 ms, so it is often wrong. It therefore only reorders the replicas of one region. Only a
  failed call or 250 ms of silence sends later reads to another.
- Lag also reorders only within a region. With the log down every replica lags, and clients would keep trying other regions.
- A timer per request would wake the loop's thread for each. One sweep every 2 ms looks at all recent requests, and
  gives timers to the few that haven't ended.
- The first version was as quick to hedge a second time as the first. A read that is large, and so slow everywhere,
  would have gone to all three local replicas within milliseconds. Each hedge now adds patience.

## Measured

With a transport that answers at once, 12 servers and a session, on one thread of a busy shared machine, the client's
own work was about 7.5 µs and 9 KB of garbage for 100 keys, and 0.6 µs and 1.5 KB for one. That includes the stand-in's
replies, and leaves out encoding, sockets and values.

On a simulated clock (`ReadTest`), a paused, limping, dead or unready server delays fewer than 5 of 2,000 reads, none
to 10 ms.

## Stale answers

`disk-full` once broke Fresh on an overloaded machine. A stale answer was set aside only once a request, and only for a
replica that was untried and not suspected. But a server with a full disk has little to do: when the others were slow, the
hedge reached it last, and its answer won. A client test with two slow replicas and a quick stale one showed a 60 s lag;
the failed run itself was not kept. Now slowness doesn't count against a neighbour, only known lag or being down, and time
bounds the search. When all replicas lag, each is marked by its first answer, so reads stay at one call.

## Staying with a replica

**The problem.** In the main job a message of 50 keys costs a server's read thread 56 µs. Set beside the profile of 15 KB values, about 19 of those are paid for each
read and write of a socket, whatever its size. Gets that wait in one connection share that cost. But the rule of the fewest calls in flight sends each get to the server where
the client has none waiting, so it prevents sharing just when the servers are full.

**The options** were switched inside one cluster (`trials/reads/staying-with-a-replica.patch`), on a quiet 32-core virtual machine. Each cell is one trial of 4 s without a push: p99 in ms, and
then the server's ns a key. The clock has whole milliseconds.

| A server is favoured if it has | `main-job` at 800,000 keys/s a core | At 930,000 | `main-job-defaults` at 1,150,000 | At 1,400,000 |
|---|---|---|---|---|
| None is (as before) | 5.0; 1,101 | 6.7; 1,011 | 5.5; 810 | 5.3; 687 |
| 1 or 2 calls, none older than 1 ms | 5.4; 1,092 | 6.2; 1,019 | 3.3; 753 | |
| 1 to 4 calls, none older than 2 ms | 5.8; 1,072 | 6.4; 954 | | |
| **0 to 4 calls, and it was used in the last 1 ms** | **3.2; 1,119** | **2.7; 934** | **2.5; 750** | 6.3; 649 |
| 0 to 7 calls, and 2 ms | 3.1; 1,042 | 3.6; 963 | | 5.3; 675 |

Through a push at 820,000, the chosen rule had 3.6, 2.8 and 2.4 ms, and the second row 3.8, 3.9 and 3.9.

**Wrong guesses.** Joining calls that are in flight seemed best, since the new get then skips the queue. It doubled the median, because it draws clients to the slower servers.
Staying with a server that has just *answered* draws them to the quicker ones. The estimate of the saving was a fifth of the CPU, and it is 0 to 8%. Most of the gain is in the tail,
probably since a server that stalls loses its favour after a millisecond, where one call in flight hardly counted against it.

**Added afterwards.** A client whose calls never overlap has nothing to share, so it favours no server. And no server is favoured for 1 ms in 256, or one that has been left would get
no reads back.

**Valkey's client** was given the second rule too. At 550,000 its p99 went from 1.0 ms to 12.7, or to 5.3 with three times as much allowed in flight. So it keeps the old rule.
With the chosen rule, all its trials were void: at 560,000 it had 17 ms and 1,501 ns, against 114 ms and 1,602, and at 620,000 both were overloaded.
The trial was repeated on a quiet host (`trials/reads/valkey-stays.patch`), for 5 s each. Every form of the rule lengthened Valkey's tail, and saved at most 5% of its CPU, at 79% busy. Its driver stays as it is.

| Valkey's driver favours a server with | p99 in ms and ns a key, at 520,000 | At 570,000 |
|---|---|---|
| **None** | **1.1; 1,445** | **1.1; 1,371** |
| 0 to 4 calls, as Tarn's | 2.2; 1,466 | 2.1; 1,330 |
| 0 or 1 | 1.5; 1,503 | 1.2; 1,325 |
| 0 to 2, and twice as much in flight | | 1.6; 1,299 |
| 0 to 4, and four times as much | 3.3; 1,427 | 2.9; 1,352 |

Through a reload at 520,000, Tarn's rule failed with 16 ms. The trial without it was void.

This helps only clients that send a slice thousands of gets a second. In a region of 1,500 servers, few do.

## A cover for any placement

**The problem.** The first cover gave each partition in turn to the replica that had the most keys so far. That is exact for slices. On 150 [scattered](scattered-placement.md) servers it took 50.6 calls for 100 keys, where slices take 43.

`Cover` is the weighted greedy cover: the server with the most open partitions for its cost takes them. It needs under 39 calls there (`WideReadsTest`). Planning, with the ranks, was 4% of the client's CPU in one profile on 501 servers.

**A plain greedy cover is uneven in a small region.** If a read has 6 partitions on one server and 5 on the next, the first always wins, though any two servers would do. With 50 clients that overloaded four servers with the same keys,
the answered share fell to 65 to 80% in a fifth of the seconds. So the first choice, which decides the others there, goes to the cheapest server that is within 30% of the best. One such second in 30 is left, where 0.5.0 had none, and its cause is unknown.

**A small scattered region gets more calls than it needs,** since a server of another column sometimes ties with the right one. These are calls for 100 keys in a model with uneven costs:

| Servers | 12 | 30 | 60 | 150 | 501 |
|---|--:|--:|--:|--:|--:|
| As built | 4.6 | 12.3 | 22.1 | 38.2 | 62.0 |
| A server counts less once others have taken some of its keys | 4.5 | 11.9 | 22.4 | 38.7 | 62.3 |
| The first choice's column counts 1.3 times | 4.0 | 10.3 | 20.7 | 38.1 | 62.8 |

The last is worth building for regions of under 100 servers, but the control state would have to name the columns. A replica's place in its list doesn't, since the leader comes first.

Costs come from calls in flight, lateness and [reported waits](hedging.md). Keeping each client to a fixed third of the servers was not built: it gained 3% in the prototype, and on a scattered placement it would cost a fifth more calls.
