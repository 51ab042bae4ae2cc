# One rule for hedges, and no health states

## The problem

A read of 100 keys is 60 to 90 calls. With each server stalling for 10 ms in every 5 s, one read in seven meets a stall, so hedges decide the p99. They left after 2 ms plus twice the
90th percentile, in whole milliseconds. In a wide read that percentile is mostly the client's own queue, so only a third of the stalls were hedged at all.
And each server had one of six health states, with probes, relapses and hiccups that had each been added for one symptom.

## The rule

`Stragglers` has it. A call is overdue once it has taken the usual time, and the read has then heard nothing for 0.4 ms plus a margin. The margin is twice the usual time while half of the calls
are open. With the rest, both it and the usual time itself fall to nothing ([why](#the-last-call-of-a-wide-read)). Three things keep hedges from feeding a queue: none leaves while the latest answer was about as slow, each costs two calls of the budget, and the timer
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

## The last call of a wide read

Timestamps in each read showed where a stall's cost went. These are medians of about 150 hedged reads on 501 servers, in ms from the read's start, from one run each on six cores of a busy machine.

| Rule | Last other reply | Timer | Hedge sent | End | End of reads with no stall |
|---|--:|--:|--:|--:|--:|
| As first built | 2.42 | 3.26 | 3.40 | 3.59 | 2.43 |
| The 0.4 ms count from the call, and not from the last reply | 2.59 | 3.39 | 3.54 | 3.74 | 2.59 |
| **That, and the usual time falls with the open calls** | 2.52 | 2.82 | 2.96 | 3.10 | 2.58 |

The first step alone gained nothing, since the usual time still had to pass, and in a wide read that is the client's own 2.3 ms. Together they cut a stall's cost from 1.15 ms to 0.52, with no more repeats (0.15 a read).
What is left is the margin, the thread's wake-up, planning the hedge in cold code, and its round trip, at about 0.15 ms each. Calls abroad, and calls that were sent alone, keep their whole usual time.

## Many silent servers at once

In [a drill on separate machines](drill.md#the-pilot-with-wide-reads), p99 was 290 to 400 ms in each window in which a machine paused or died, and the floor's was 33 to 141. That is the time after which a silent server counts as dead.
A read of 50 calls earns three hedges, and meets 17 silent servers when a zone stops. So we took the budget for the cause. The drill recorded no hedges, so only simulation shows that.

Now a read of ten calls or more hedges without paying once a server has said nothing for 20 ms and two round trips, while others answered and reported no queue. Such a server does no work, and new reads avoid it anyway, so no load is doubled.
Narrower reads keep the budget, since in a small region all the hedges would go to one or two servers.

| `WideReadsTest`: one read a second on 150 servers, in simulated ms | Before | Now |
|---|--:|--:|
| The slowest read once 15 are silent | 3 | 3 |
| The same once a zone's 50 are | 365, and nine reads in a row took over 300 | 32 |
| Calls a read meanwhile, probes included; 38 in calm | 45.5 | 45.7 |

## Kills

[A trial](trials/client-slow-calls.patch) logs each slow call by server and cause. With it, `clients kill --regions 1 --peak 28000` ran twice on a quiet machine of 32 cores, at commit 583942b1.
The calm p99 was 1.3 ms. With a server killed it was 60 and 78 ms, and 0 and 1,292 reads failed. **Every slow call had waited in a survivor's queue,** for 20 to 80 ms and evenly on both, and few were hedged.
That peak is the saturated rate, so the two were at 82% of all that they can do. No choice of replica helps there.

In simulation, two such servers that are three times as slow for 150 ms fail 392 reads. With no hedges at all they fail 199, with no pauses behind stalled servers 479, and with a longer patience as many as before.

"No choice of replica helps" was wrong. [A later entry](kills.md) found three rules that kept those queues long, and has a hedge wait longer the fuller the servers are.

With TLS and 15 KB, one read is 1.5 MB from a single core, and the search for a peak failed at its first step. At 206 reads a second p99 was 4.9 and 5.4 ms in calm, and 7.9 through a kill, with no failed read.

One later run of `clients kill restarts --regions 1` searched for its peak while the host withheld 267 CPU-seconds, and found only 6,000. So it ran at 3,300 reads a second, and says nothing of the target.
No read failed. p99 was 9.3 ms in calm, 3.9 through the kill and 5.4 through the rolling restart, which took under 80 s. The whole run took 220 s.

## Left

- **The code did not shrink.** Routing, overload and recovery have 3,685 lines and 108 numeric constants, where 0.5.0 had 3,443 and 95. The cover went from 153 lines to 84 on bit sets, with the same choices.
  The growing grace of a read's later hedges looked like a leftover, which the budget had replaced. Without it, a hiccup of two servers failed 778 reads in place of 136, as the mean of six seeds. It stays.
- A lone reader of servers that each lose a fifth of its calls failed one read in 75 runs of 2,000, where 0.5.0 failed none in 50. Hedges cost more now, and a lost call that can't be hedged waits for 2 s. TCP loses no single calls.
- The usual time is kept by region. A dataset on disk and one in memory share it.
