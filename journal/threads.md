# How a server's threads share its cores

## The problem

On the main job Tarn held 0.95 times Valkey. Threads other than the reader took 18% of the core, and caused two thirds of the reads over
5 ms. `LoneCore` ranked threads by name, on one-core servers only. It ran a thread that woke every 0.8 ms, for 60 to 87 ns a key, and
paused reads for the compiler for 38% of the time once they had been late for 100 ms, which kept them late.

## A model first

A push trial takes minutes, so the options were first tried in C (`trials/reads/sched.c`), on Linux 7.3 with a 250 Hz tick, on a shared
machine. Reads take 72 to 77% of one core, beside a feed (2 ms in 100), a push (3 ms in 50) and a compiler (40 ms a second).

Latency was too noisy to rank close options: p99 was 0.7 to 0.9 ms with reads alone, 40 ms with all threads alike, 15 to 25 ms with the
rest at nice 10, and 2 to 25 ms for everything else. So the model then counted how long *other threads ran* while a read waited.

| Feed | Push and compiler | Reader's slice | Waking thread | That time at p99, in µs; two to four runs |
|---|---|---|---|---|
| Nice 10 | Idle | 0.2 ms | | 1,291, 1,904 |
| Nice 10 | Idle | 0.2 ms | 0.8 ms | 691, 795 |
| Idle | Idle | 0.2 ms | | 148, 1,212 |
| Idle | Idle | 0.1 ms, for all | 1 ms | 430, 675 |
| Idle | Idle | 0.1 ms, for all | 1 ms, as `SCHED_BATCH` | 791, 1,030 |
| Idle | Idle | The default | | 12 to 18 |
| Idle | Idle | 50 ms | | 12 to 16 |
| Batch, nice 10 | Batch, nice 19 | 3.4 ms | | 1,425, 2,000 |
| Batch, nice 5 | Idle | 3.4 ms | | 1,586, 2,000 |
| **Batch, nice 10** | **Idle** | **3.4 ms, and 3.5 for the rest** | | **727, 1,072** |

The short slice was itself the cause. It lets a waking reader take the core, but it also ends the reader's protection after 0.2 ms, so the
next tick hands the core to any waiting thread, even an idle one, for 4 ms. The waking thread only shortened those holes. With a slice
that outlasts a burst of reads, few holes open. At p99.9 nearly every option still had 3.5 to 7 ms.

## The choice

Three ranks, given where a thread is made (`ThreadRank`), on any number of cores.

- **The feed is not idle-ranked, though that is best for reads.** Heartbeats and freshness would then depend on the readers' goodwill, and
  large reads on other threads could starve them. At nice 10 the kernel guarantees the share.
- **Spare threads do depend on it**, so an overloaded reader rests (`Rests`). It waits 500 ms, not 100, and gives a tenth, not 38%.
- **Calls leave the read threads** (`CallLoops`). A leader wrote each 2 MB chunk of a push, twice, on the thread that answers gets. A connection
  now moves at its first call. Netty forgets a wait for room in the socket when a channel moves; `CapacityTest` found that.
- **A new connection goes to the read thread with the fewest** (`ListenerLoops`). Clients open one connection for calls and then one for gets, so
  in turn two of four threads got every get. That is probably why one server of several cores was slower for each core.
- `CoreWait` is gone. It timed the loop's timers 50 times a second, and under ranks would only have measured that reads are busy.

Not built: the feed on the read threads. A change of the control state takes tens of milliseconds at 7,500 partitions. Sleeps or yields in long
loops reach neither the compiler nor the kernel.

## What it gave

`bench ladder --shape one-server --one-region`, through a push, on five shared cores; one run each.

| | Thousand keys/s | p99 of each window, ms | ns a key: all; the reader |
|---|--:|---|---|
| Ranks, with [the flat look-up](flat-look-up.md) and the first cuts of the feed | 500 | 2.6, 1.9, 2.5 | 1,401; 1,087 |
| | 700 | 2.8, 1.8, 2.6 | 1,111; 961 |
| With the cheaper feed and pushes too | 950, twice | 1.9, 1.5, 2.1 and 1.6, 1.2, 1.7 | 860 |
| The same build, logging every compilation to the shared disk | 850 and 1,000 | 1.7, 148, 1.2 and 795, 2.0, 2.3 | 904 and 855 |

The stalls in the last row matched no collection and no deoptimisation, and were not explained. **The gain of ranks by themselves was not
measured on a real server**: the run before them turned out to have used the quick compiler alone. Its waking thread took 4 to 5% of the core.

## Slices on six servers

Slices bring a read from 2.7 messages to 2.0, but in the earlier trials they spoiled the tail in a push. The likely cause is that all three servers
of a slice stall together. They hold the same partitions, so each chunk of a push or the feed is written by one, on its read thread, and taken
in by the other two in the same milliseconds, and they seal at the same moment. Every read needs one of these three. Without slices, the client
can go round a stalled server. This follows from the code, and was not isolated by an experiment. With ranks, six servers in slices held 640,000
keys/s a core through a push at 2.0, 3.1 and 3.2 ms, where all five earlier trials had missed, from 484,000 up.

The price is in copies. When one of six servers goes for good, its two mates can take none of its partitions, and are topped up from the other
slice: 1.4 times the copies, by arithmetic. While it is down, its mates each take half of its reads, where five servers shared them before.

## What still holds reads up

`trials/reads/holes.py` lists the spells in which the read thread could run but didn't. One server at 900,000 keys a second through a push, on Linux 7.3, had these in 30 s:

| Who had the core | Spells of 1 to 2 ms | Longer |
|---|--:|--:|
| The optimising compiler | 1 | 9 |
| The collector | 0 | 5 |
| The server's loop | 3 | 4 |
| The stream | 7 | 1 |
| The quick compiler, the push and compaction | 4 | 1 |

The guess was that they begin when the reader's slice ends. Only three did. Most began when a thread of normal rank, such as `ksoftirqd`, took the core for 10 µs. The reader was then
no longer eligible, and the kernel chose a waiting thread, which kept the core until a tick. Even an idle-ranked thread is owed 0.3% of the core, and takes it in such lumps.

Loading a profiler's agent at that rate, which throws compiled code away, made reads fail in two windows. So a server near its peak doesn't ride out a large deoptimisation.

## Rests near the peak

Gets share more as a thread fills, so it can be busy all the time and still answer within 2 or 3 ms. But half a second of that counted as an overload, and cost it a tenth of the core, and after a second a third,
since a young server's compiler always has work. At 860,000 keys a second the compiler got twice its usual share while reads failed. Now those rests need gets that wait over 5 ms. A thread that is full but
keeps up gives a twentieth, after 2 s. **This change's gain by itself was not measured.**

Caching `PartitionReads.Held` was not built. Young collections took 0.1% of a server's time in the main job, 6 ms each on average, and it would make them rarer but no shorter.
