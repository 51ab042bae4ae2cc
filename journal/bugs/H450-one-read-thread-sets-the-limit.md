# H450: one read thread set a large server's limit

**Known from** `4-cores-100x1KB`, whose p99 was 0.5 to 1.7 s while the cores were 79 to 90% busy and the median was under 1.1 ms.

**Two causes,** both found by reading. Neither was isolated on a real server.

- Connections were dealt out by count, for good. Of 18 on four threads, the fullest has 11% more than its share.
- A full thread rested for up to a third of its time while the compiler could run, even if that was running on another core. Now no thread rests until all are full.

| Option | Verdict |
|---|---|
| A busy client opens a second connection | Not built. Thousands of clients would each make a TLS handshake with an overloaded server, and one-core servers would lose shared writes |
| Move a connection to the thread whose gets wait least (`trials/reads/moves-by-waits.patch`) | **Worse than no moves.** Before the change of the rests, the real shape had a p99 of 436 ms at 82% busy. In `trials/reads/Uneven.java`, on a crowded machine, p99 went from 1.2–1.3 s to 1.5–3.7 s. A thread that was deep in a backlog reported nothing, passed for idle, and was given more |
| Move it to the least busy thread, if that has room for half of its load | With nine connections at 93%, no thread ever has that much |
| **Move it to the least busy thread, if that is a tenth less busy** | Chosen |

`LoopQueueTest` runs the rule in simulated time, with four threads and gets of 0.1 ms. These are p99 in ms. Two hundred connections divide evenly, so they show the best that is possible.

| Connections; load | 9; 85% | 9; 93% | 18; 85% | 18; 93% | 200; 85% | 200; 93% |
|---|--:|--:|--:|--:|--:|--:|
| No moves | 2,077 | 3,616 | 4.8 | 560 | 1.9 | 4.3 |
| Room for half | 15 | 856 | 3.3 | 11 | 2.0 | 5.4 |
| **A tenth less busy** | 10 | 50 | 3.6 | 11 | 2.1 | 4.6 |

**Moving safely.** Netty lets a channel change threads, but a task that another thread has handed to the old one would then run beside the new one. So a connection moves only while it has no
unanswered request, and stays if one slips in. Other threads close a connection through `Sockets.close`, which follows it. A lent reply's slab counts its holders atomically.

**Tests.** `ListenerLoopsTest` failed before the moves. `RestsTest.noThreadRestsWhileAnotherCoreHasPauses` covers the rests.

**Still open.** In the one real run with both cures, the server held 812,000 keys a second a core at 4.3 ms. But two earlier trials of that run had 57 ms at 750,000, and 432 ms with failed reads at 860,000,
while the cores were only 72 and 76% busy. So there is a further cause. Compiled code that is thrown away, and two read threads on one core, are untested guesses.

`HeavyBugsIT.aServerOfFourCoresFailsNoReadBelowItsCapacity` runs those three rates, and is expected to fail. It has not been run, since the server alone needs four cores.

[H1730](H1730-a-read-thread-spins-on-the-compiler.md) is a likely further cause: it stalls a read thread without a trace. Run that test again with its fix.
