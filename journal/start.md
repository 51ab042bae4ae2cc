# Where a restart's seconds go

After all servers of a region restarted, reads failed for 5.3 s (target 3.5), and after a power cut of all nodes for 14.6 s (target 10). [The earlier entry](warm-up.md) has the history.
Unless a figure names the benchmark, it is from five cores of a busy machine. There [a small program](trials/DirectGets.java) sent gets of 100 keys straight to one server on one core.

## A power cut

| Seconds; 3 log nodes, 3 controllers and 6 servers | Before | After |
|---|--:|--:|
| From the kill until the quorum has a leader | 5.8 | Not changed |
| **From then until the brokers are registered** | **3.4** | **0.7** |
| Until they are unfenced | 0.1 to 0.3 | 0.7 to 1.3 |
| Until the replicas serve | 0.9 to 1.5 | 1.2 to 2.2 |

Each column is one run, and the second had no class archive, so its nodes were slower throughout.

Kafka's `ClusterControlManager.activate` gives every unfenced broker a fresh session. For its 3 s the broker's new process is refused as a duplicate.

| Option | Verdict |
|---|---|
| A shorter session | Not built. Busy brokers would be fenced |
| Send a last heartbeat for the dead process, with a wish to be fenced | Not built. By the source, any heartbeat renews the session |
| End the session at any new registration | Not built. A clone of a running node could then take its place |
| **End it only if this voter has never heard that process** | Chosen: `PresumedSessions`. Kafka takes the same path when a registration comes just after a timeout |

`RecoveryIT`, `OldDiskIT`, `VotersIT` and `RandomCrashIT` passed with it, once each. No test fails if the 3 s come back: only the benchmark shows that.

`tarn bench clients power-cut` on a quiet 32-core virtual machine then answered most reads from 7.0 s, and **failed its last at 7.8 s**, in one run. Before, those were 9.3 and 14.6.
The 2.3 s of the first figure fit this change. That run also had the next section's changes and a day's work on the client, and which of them ended the stragglers was not isolated.

What is left is 1.5 s until the processes log their first line, 4 s in which Kafka starts, and a beat of up to 1 s until a replica next asks where the log ends.

## A server

No wait was found before the port opens. The core is busy throughout, for 1.7 s at the best of times.

| Step | Seconds |
|---|--:|
| The launcher, with its second JVM | 0.14 |
| The JVM maps the cache and touches the heap | 0.4, or 1.3 when the host has to supply the pages |
| Ranking the compilers, which links the first native calls | 0.12 |
| The command line. Picocli's classes are too old to be cached | 0.3 |
| The cluster file, checking in and the metrics | 0.3 |
| Opening 24 replicas and asking the log, half of it in the quick compiler | 0.9 |

| Variant; median of three starts in turn | Until it listens |
|---|--:|
| As it is | 1.80 |
| The class archive in place of the ahead-of-time cache | 2.06 |
| `-XX:-AOTReplayTraining` | 2.01 |
| `-XX:-AlwaysPreTouch` | 1.61 |
| `-XX:CompileThresholdScaling=5` | 1.61 |
| `-XX:CompilerThreadPriority=10` | 2.09 |
| `-Xint` | 1.91 |

Single starts differ by 0.3 s, so none of these is shown to be better.

**The wait was after the port opens.** The first gets take 100 ms of cold code, so the line's cutoff jumped by 3 to 6 halvings. That faded at 280 ms a halving, while the read thread was a fifth busy.

| Option; 2,400 or 5,000 gets a second | From the first answer to the last failure, s | Verdict |
|---|---|---|
| As it was | 1.25, 1.5, 1.0, 1.5 | |
| The cutoff follows every change of the pace | 1.0, 1.0, 1.25, 1.0 | Dropped. Refusals slow the pace, so it fed on itself, and `OverloadTest` fell to 89% answered |
| **It follows only a pace that quickens while the line is empty** | 1.5, in one start at 5,000, with 100 connections in place of 30 | Chosen. `GetQueueTest` shows it gone within 0.6 s, where 1.7 halvings were left. **On real processes it showed no clear gain** |
| Rehearse freely while the replicas open | 0.25 four times, but the port opened up to 1.5 s later | No gain in all |
| [Rehearse one round before listening](trials/rehearse-before-listening.patch) | 0.25 to 2, and about 0.4 s later | No gain shown |

Times are to a quarter of a second. The rehearsal's own listener also ran at the reads' rank, beside real reads on a full core. It now inherits the stream's rank. That was not timed alone.

In some starts nothing was answered for over a second, well after the port had opened. That was [H1730](bugs/H1730-a-read-thread-spins-on-the-compiler.md), whose fix came after the benchmarks on this page.

`tarn bench clients blackout --regions 1 --peak 28600`, on 11 quiet cores, one run: the servers logged their first line after 1.4 to 1.6 s, listened after 3.0 to 3.3, answered most reads from 4.1 and
**failed the last at 4.9 s. The target of 3.5 is missed.** The first two steps took twice as long there as above. That includes the benchmark's own wait for the dead processes and their ports, which was not timed apart.

Next: time that wait; then count the processor's time of the replicas' opening under a stream, where the loop and the quick compiler share the core equally.

## Measured again

At commit e92f039a or just before, on a quiet machine of 32 cores, `blackout` failed its last read after **4.9, 4.9, 4.6 and 10.7 s** (target 3.5), and `power-cut` after **7.8, 10.3 and 8.8 s** (target 10).

One run of `blackout --regions 1 --peak 28000` on eight cores, with the caches, took 4.6 s. Each thread's time was sampled.

| Seconds after the kill | What a server's core did |
|---|---|
| To 0.3 | The benchmark waits for the dead processes, and launches new ones |
| To 1.4 | The JVM starts, and logs its first line. The compilers take about 0.35 s of that |
| To 2.85 | The replicas open. The quick compiler takes about 0.6 s |
| To 3.15 | The server only waits, probably for the next proof of the log's end |
| To 4.6 | It answers in cold code, and sheds. The rehearsal takes up to a fifth |

No one step would give the 1.1 s, and none was changed.

**The run of 10.7 s left no timeline, so its cause is inferred.** In the run above, the three warm-ups ended between 8.1 and 8.6 s, before the compiler was done. A server that had ended its warm-up ranked better than one that had not,
though it was as cold. So the first to end got all reads, which are three quarters of a warm server's peak. For that half second the last server's read thread fell to 4% while another's rose to 56%, and reads were slow.

In [the simulation](trials/kills/simulation.patch), three servers that can each answer 4,000 reads a second got 7,000. If one ended its warm-up 0.5 or 2 s before the others, 29 and 50 reads failed, and 2,100 and 7,900 took over 5 ms.
The two ranks are now one, and no read is slow there. `ManyClientsTest` has the case, which failed 78 reads before. **The benchmark was not run again here.**

## What stays

- **The class archive** serves what has no cache: short commands, crowded local clusters and the tests. Twelve such nodes had a quorum after 5.8 s with it, and after 9.6 without, in one run each.
- **The rehearsal.** A cache holds no compiled code. A server that had the cache and had not yet rehearsed refused most of 2,400 gets a second for a second, a fifth of its capacity, and its optimising compiler then worked for 4 to 5 s.
