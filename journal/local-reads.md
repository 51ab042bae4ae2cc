# Reads go abroad by partition

## The problem

A paused controller, or three dead servers of 1,500, sent all of a region's reads abroad ([H117](bugs/H117-small-fault-moves-a-region.md)). The client ranked replicas by their region's health.
With all controllers down, answers also gave 35 s of lag while the stream was 0.6 s behind.

## When to leave a replica that lags

| Option | Result |
|---|---|
| Whenever it lags by 5 s | Not built. With the log down all regions lag, and a quiet client would try abroad on nearly every read |
| Ask abroad in the background, and leave if that is fresher | Not built. A new client's first reads would be stale, and thousands of clients would poll other regions |
| List each unserved partition in the control state | Not built. It needs a controller, which may be what is missing |
| **Only if the control state also blames our region, and not the other** | Chosen. Controllers now report datasets that lag, beside those that are unserved |

A hedge used to go abroad once the three local replicas were late, which is just what an overload looks like. Now only a failure does. The price is that a slice which falls
silent holds its reads for 250 ms, and a whole silent region for 1 s, where it was a few milliseconds.

A region whose servers are all warming up now keeps its reads. I first ranked a drained server before those abroad too. Hedges then reached it, and `server-drain` failed: clients left after 3.7 s.

The nearest region takes a dead slice's keys. A drained region's reads are still shared among all others, since the nearest alone would get twice its load.

## Lag without controllers

Lag must cover a version that became current unheard, and only controllers' heartbeats showed that none had.

| Option | Result |
|---|---|
| Report the stream's lag alone | It understates: a server can't tell stopped controllers from ones that it can't reach |
| Servers append the heartbeats | Not built. It would give thousands of writers to one partition |
| Servers follow the control log themselves | Not built. Controllers check that the log is the one that the state came from, and that would be written twice |
| **Relays ask the log nodes for the log's proven end, and look whether any record before it changes a dataset** | Chosen. It changes no state, and gives up at the first doubt |

In one run of `tarn chaos local-reads --short`, on four busy cores, 20 clients sent 0 of 2,662 reads abroad with their region's controllers paused, and lag reached 2.6 s. With one slice of four dead they sent 708 of 2,662.

## Replicas that all lag alike

In `shift-away` the window after a region's loss had a p99 of 10 ms, and a lag of 5.3 s while the log changed leaders. By the code, clients then avoid every server with a lagging partition,
and so send most reads to the one server that lacks it. Now a read that finds no fresher replica ends that avoidance for 1 s. This holds only below 9 s of lag, so it can't break Fresh.
Raising the limit of 5 s for good was rejected, since a replica that lags alone should be left early.
