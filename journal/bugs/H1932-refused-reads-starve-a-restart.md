# H1932: refusing reads starves a restart

**Found by** a tester, a model, on release 0.6.0, with `outages/refused_reads_starve_a_restart.py`.

**How it showed.** A server with one core and 10 million streamed keys failed reads for 23 to 25 s after its start under 2,500 reads a second, and for 11 to 17 s under 5.

**Cause.** Opening stores and catching up had the rank `SPARE`. After 4 s the server opened its port and began its rehearsal, and both outranked that work.

**Fix.** `Resources.startWork` has the live rank. It opens stores and bases, and reads a stream's prefixes. While a partition waits for a replica, it also catches up with the log
and builds that replica's deltas. The rehearsal halts while those threads have work (`Intervals`). The optimising compiler keeps the live rank until the replicas serve, or for 30 s.

| Seconds of failed reads, one run each on a crowded machine | 5 reads a second | 2,500 |
|---|--:|--:|
| Before | 11.1 | 17.1 |
| The live rank, and the rehearsal only after the start | 17.2 | 15.7 |
| And the compiler at the live rank | 7.5 | 10.7 |
| As landed | 10.0 | 9.2 |

**Wrong guesses.**

- That a better rank would do. It starved the optimising compiler instead, so the stores were opened by slow code.
- That refusals were most of the load. With one client they took 4 to 15% of the core, since its retry budget holds most calls back. The rehearsal's listener has the same name.
- That the rehearsal could wait until the replicas serve. By reasoning, a server that waits for a slow log would then idle, and meet all its readers cold. So it halts only for work.

**Tests.** `RefusedReadsTest.aRestartThatReadsWaitForNeedsNoSpareTime` failed before. `IntervalsTest` is new. No test covers the compiler's rank.

**Cost.** A server has one more pool. Opening a store now competes with the live stream of the replicas that are open, and can delay reads as that does.

**Left.** The start takes 7 to 10 s of this core by itself. A crowd whose refusals fill the core leaves each of the start's threads a tenth, which was not measured.
The script restarts one server beside a running log, and not all nodes.
