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
