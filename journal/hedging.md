# One rule for hedges, and no health states

## The problem

A read of 100 keys is 60 to 90 calls. With each server stalling for 10 ms in every 5 s, one read in seven meets a stall, so hedges decide the p99. They left after 2 ms plus twice the
90th percentile, in whole milliseconds. In a wide read that percentile is mostly the client's own queue, so only a third of the stalls were hedged at all.
And each server had one of six health states, with probes, relapses and hiccups that had each been added for one symptom.

## The rule

`Stragglers` has it. A call is overdue once it has taken the usual time, and the read has then heard nothing for 0.4 ms plus a margin. The margin is twice the usual time while half of the calls
are open, and falls to nothing with the rest. Three things keep hedges from feeding a queue: none leaves while the latest answer was about as slow, each costs two calls of the budget, and the timer
looks at the sockets once more before it acts.

A server is now only a *suspect* or not: from a call that is overdue or fails, until it answers a later one. How long it has been late or silent is computed from two times.

## What each part gains

The tests' simulation has whole milliseconds and a round trip of one, so no hedge can help there within 5 ms. [The trial](trials/client-choice.patch) gives it nanoseconds, a round trip of 0.15 ms and uneven work.
100 clients read one key, 12,600 times a second, from servers that can each answer 8,700. Cells are the percentage of reads over 5 ms, from one seed. In the first two columns the third server is cold.

| | Two servers; one stalls 8 ms a second | 40 ms in 2 s | Three; one stalls 8 ms in 50 | 40 in 50 | One is 8 ms away | One is a third as fast |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.5.0 | 0.33 | 3.9 | 0.02 | 0.03 | 0.00 | 0.76 |
| No hedges | 0.36 | 2.3 | 2.7 | 12.7 | 5.0 | |
| Early hedges alone | **6.1** | **12.1** | 0.00 | 4.2 | 0.00 | |
| None while the latest answer reported a wait | 0.64 | 4.1 | 0.00 | 5.6 | 0.00 | |
| That, and a server that is often late is avoided | 0.83 | **22.7** | 0.00 | 0.29 | 0.00 | |
| Only if two others remain; the latest answer's time counts too | 0.48 | 3.8 | 0.00 | 0.18 | 0.04 | 0.01 |
| That, and a mean wait of 2 ms halves a server's share | 0.42 | 4.1 | 0.00 | 0.20 | 0.03 | 0.00 |
| The same, if 0.5 ms does | 0.65 | 8.2 | 0.00 | 0.54 | 0.01 | 0.00 |
| **As kept, with the wider margin** | 0.39 | 4.0 | 0.00 | 0.23 | 0.04 | 0.01 |

So for reads of one call the new rules are level with the old, but for a slow server. Their gain is in wide reads, which [have their own figures](wide-benchmarks.md#after-the-new-hedge-and-the-cover).

## Wrong guesses

- **That true waits could replace the memory of lateness.** The first design chose by a fading mean of waits, and by nothing else. It had 13.7% of reads slow where 0.5.0 had 0.6, in the coarse simulation of a server that stalls 40 ms in 50.
  A quiet client's news is old and all clients have the same, so following it strictly makes them swing. Waits now only tilt the odds, and gain little by themselves.
- **That a budget in each client bounds a storm of hedges.** A thousand clients each hedge once, and that is 125 ms of the servers' work. At 80% of the peak, young clients of 0.5.0 fell into that three times in 6 s, and failed 4,900 of 19,200 reads.
  With a margin of once the usual time the new ones did too. As kept they do so once, before they have learned the usual time, and fail 1,900. **That first storm is not cured.**
- **That a server could drop hedges which would wait.** Not built: a refusal costs about as much as a small read.
- **That probes are answers like any other.** They can pass a queue, so they made an overloaded region look calm, and reads went abroad.

## Wide reads on a slow network

A run of 3 × 1,500 servers failed 9,400 of 90,000 reads as a zone died, nearly all by the client's own admission. `WideReadsTest` draws that, and 0.5.0's client failed 138 of 400 there with the same error. There were two causes, and curing
only the first left reads to time out. A read kept all its room in the window until its slowest call ended, so a thread had 21 reads under way. And one stalled server paused the whole read, though among a hundred there nearly always is one.
The run on real machines has not been repeated.

## Left

- **Kills and rolling restarts have not been measured on real processes with these rules.** The one run on a quiet machine passed our own time limit, and its output was lost. [A trial](trials/client-slow-calls.patch) logs each slow call by server and cause.
  On five cores it showed only [the clients' own work at a kill](client-practice.md), and next to nothing 2 to 3 s later. That was at a fifth of the rate, so the cause of the slow reads there is still unknown.
- **The code did not shrink.** Routing, overload and recovery had 3,581 lines and 103 numeric constants, and have 3,856 and 115. The cover is about half of the new lines. What the states had said is still needed, as times and ranks.
- A lone reader of servers that each lose a fifth of its calls failed one read in 75 runs of 2,000, where 0.5.0 failed none in 50. Hedges cost more now, and a lost call that can't be hedged waits for 2 s. TCP loses no single calls.
- The usual time is kept by region. A dataset on disk and one in memory share it.
