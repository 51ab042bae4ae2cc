# Thousands of partitions on hundreds of servers

## The problem

A dataset of 7,500 partitions could not be created on a local cluster. It has 67,500 replicas, and each of its three topics has 22,500 copies in the log.
On 32 cores that leaves each replica 470 µs a second. An idle one took about 100, so it should have fitted.

It didn't, because the cluster had two stable states. Any burst that made the log late set off work that kept it late. `trials/feed/census.py` gives each kind of
thread's CPU and wake-ups, and profiles named the loops. The same loops would follow any stall of the log at full size.

The machine's limit is wake-ups. Saturated, it made 100,000 to 140,000 context switches a second, so each cost 230 to 330 µs. No profile had a hot method.

## The loops

| Loop | How it was known | Cure |
|---|---|---|
| A slow request makes Kafka's client ask for metadata, every 50 to 250 ms. A broker describes only whole topics, so the load is servers times partitions | 25 to 32% of a log node, and up to 42% of the servers, at only 2,000 partitions | `MetadataPace`: wait four times as long as the last answer took |
| Leaders without proofs append heartbeats | [H230](bugs/H230-heartbeats-deepen-an-overload.md) | A window, and more patience |
| The first write makes every leader append a first record, and so start a producer | The producers' threads appeared at that step | The controller appends them for a large dataset |
| Followers leave stale leaders for the log. Then each replica asks its eight peers every second | 62,000 warnings came from readers of the log, though there were 22,500 leaders | `LogStall`. In the unit test, questions fell from 5,400 to 360 |
| Every 10 s each cursor asked its leader again. One cursor on its way made all of a server's fetches last 100 ms, and closed the idle ones' connections | 43,000 descriptors on 15 log nodes, and 5 cores in the servers' readers | A cursor that keeps up stays. On a large topic it starts at its own region's copy, and waits its turn |
| While brokers make a push's logs, each reader is refused, asks for metadata, and turns to the leader | A push of 2,000 partitions filled 32 cores for 78 s under 600 servers and their clients. One of 7,500 took 20 s with 108 servers | A push's readers wait ten times as long, and stay with their region's copy |
| A client asked a second controller to begin a push after 4 s, which did all the work again | Read in the code, after a begin had timed out | Its patience grows by 4 ms for each partition |
| Servers that seem to come and go change the control state. Each server then saved it, and reviewed every replica's bases | 12% and 6 to 10% of the servers | Saves are paced at 32 KB/s. A change that only moves replicas skips the review |

These costs were steady, and were cut too:

- Each follower asked for a push's blocks every 700 ms. A leader without any now holds the question for 4 s.
- Each report rebuilt every replica's entry, which was 14% of an idle server with 75 replicas. Entries now last 40 ms for each replica, up to 3 s, unless a replica's standing changes.
- Compaction, the memory plan and the measure of free space ran on timers, or after any record. They now run after real changes.
- The controller audited every partition every 2 s.
- Every server started 16 threads for reads from the disk at once. That is needed only where threads are lowered. A server now has 16 to 20 threads in place of 38,
  and 900 servers stay below Linux's usual limit of 32,768 tasks.

## What each step gave

These are single runs of 80 servers and two log nodes, with 2,000 partitions, on five shared cores. The changes within a row were not measured apart.

| Build | First push | 50,000 writes | Second push | Failed heartbeats | Servers' idle cores |
|---|--:|--:|--:|--:|--:|
| Before | 23 s | 28 s | 55 s | 1,592 | 1.13 |
| Paced metadata, the window, the controller's first records, cursors that stay | 33 s | 19 s | Cut off | None until then | |
| `LogStall`, patience, and the steady costs | 20 s | 13 s | 24 s | None | 0.78 and 0.89 |

With all of it, and the log nodes' own cheaper partitions, these passed once each. The first two had 32 quiet cores, and the last five shared ones.

| Cluster; partitions | Create | Push | Write | Push and swap | Idle afterwards |
|---|--:|--:|--:|--:|---|
| 3 × 36 servers and 15 log nodes; 7,500 | 10 s | 17 s | 9 s | 20 s | Servers 3.3 cores, the log 4.8; 33 GB |
| 3 × 300; 300 | 9 s | 14 s | 13 s | 9 s | Servers 6.5 cores, the log 5.8; 39 GB, and 22,450 threads |
| 3 × 4; 100 datasets of 12 | 31 s | 57 s | 16 s | 58 s | A server with 900 replicas took 4.8% of a core |

    LOG_NODES=5 TARN_JAVA_OPTS=-Xmx2g large.py 3 36 7500 1;  large.py 3 300 300 1;  SmallDatasets.java

A server with a JVM of its own, under a minute old, idled on 1.24 to 1.54% of a shared core, against 1.42 to 1.63% for the earlier build beside it (`cost.py`, one run).
Its wake-ups fell from 40 to 32 a second. **That still misses 1%.** Servers that share a process, and so run compiled code, took 0.72%.

## Wrong guesses, and what failed

- **JVM flags.** With cold caches as the suspect, four clusters of 60 servers idled side by side. They took 0.43 cores as they were, 0.44 with a small young generation, 0.39 with huge pages too,
  and 0.38 when each also saw one core and not two. That is within the noise. The young generation saved a third of the memory, and was kept. At 6 MB a server it was too small
  for 625 replicas each, and collections then took a quarter of the time.
- **Lowering the servers' share of the CPU,** so that the log's quorum would keep up, gave their share to other processes. The push didn't end in the half minute that it was given.
- **The first two cures were expected to be enough.** With them, 3 × 200 servers still failed to create 7,500 partitions, and 3 × 36 created them but failed to begin a push.
- Holding every question for blocks for 4 s left followers behind a leader that was then wiped. `RebuildTest` caught that.

## Options that were not built

| Option | Why not |
|---|---|
| Asking a broker about single partitions | Kafka's Metadata request can't, and its newer request only pages through a topic |
| Log nodes append the heartbeats | Heartbeats are needed just when those nodes' own service fails, and on an existing Kafka |
| Reports that name only changed replicas | It changes the wire. Building the entries cost three times as much as sending them |

## What is left

- Proofs stopped while a push's logs were created, until [H481](bugs/H481-a-push-sets-off-a-stampede.md) was fixed. The cure for cursors above didn't work on servers until [H480](bugs/H480-cursors-go-back-to-their-leader.md) was.
- A dataset with a time to live still gets a heartbeat for each partition from each region every second, so its servers keep producers. It was not run with thousands of partitions.
- Polls and proofs still name every partition each second.
