# H230: heartbeats deepen an overload of the log

Fixed. `OverloadedLogTest` has the tests. [Thousands of partitions](../thousands-of-partitions.md) has the other loops of the same kind.

## Problem

A leader that got no proof of a partition's end for 5 s appended a heartbeat to it each second. That held for a dataset without a stream too, once the
control state was 1.5 s old. If the proofs had stopped because the log nodes were short of CPU, they then got an append for each partition from each region.

Two more faults made it last. A leader asked for no proof while its heartbeat was under way, which could be 15 s. And the followers of a stale leader
turned to the log themselves, which tripled all of it.

## How it was known

Creating 7,500 partitions on a local cluster of 3 × 200 servers didn't finish in 60 s, and the servers logged over 5,000 failed heartbeats.
The guess was that the appends were the load. Profiles showed otherwise: appends took 5% of a log node, and describing the topic to the servers' producers took 25 to 32%.

## Options

| Option | Verdict |
|---|---|
| A fixed limit on such heartbeats for each server | No. If only the proofs fail, a server that leads many partitions would look stale |
| A window on the heartbeats that are under way | No. A few partitions whose broker is down would fill it for 15 s, and hold up all others |
| Four a second, and two more for each that is saved within 2.5 s | Built. A quick log gets all within a few round trips |
| The leaders of over 512 partitions wait 60 s, and not 5 | Built too, since with the window alone the run still failed. Even one heartbeat starts a producer |

With 60 partitions and saves of 3 s, a simulated server sent 240 heartbeats in 10 s without the window, and 40 with it. Leaders now ask for proofs beside a heartbeat.
Heartbeats that expire values take the same window.

## What it costs

While a large dataset gets no proofs, its answers overstate their lag for up to a minute, though its writes arrive as usual.

## What is left

A log with thousands of partitions a node that runs out of CPU has kept dropping copies out of sync. `trials/StarvedLogNode.java` tried that once on four cores, with 2,500 partitions on each of three log nodes, and 90% of one node's time stolen for 40 s.
That node's copies left the sets in sync. All were back 30 s after it had its CPU again, and stayed. 1,036 writes failed early on, but none had been saved in the 15 s before the theft either, probably as the logs were still being made (H481). The trial now waits for that.

That run had no servers, and starved only one node, so it doesn't show that the fault is gone. `HeavyBugsIT.thousandsOfCopiesStayInSyncOnceTheirNodeHasCpuAgain` runs it, and may fail.
