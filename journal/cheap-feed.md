# A cheap feed, and servers that sleep

## The problem

A profile of the main job showed that a feed of only 1,000 updates a second was the largest cause of reads over 5 ms, and took a tenth of
a one-core server. An idle server took 3 to 6% of a core with 12 partitions, and 42% with 1,212. So hundreds of servers didn't fit on one machine.

The roofline is tiny. In the main job a server stores 0.5 MB a second, and receiving and writing a GB takes about one CPU-second. That is 0.05% of a core.

Counting each thread's wake-ups beside its CPU explained the rest. **A wake-up cost 200 to 300 µs, whatever it did.** The kernel's part was
under a fifth. Code that runs ten times a second stays in the interpreter or the quick compiler for many minutes, and probably finds the caches cold each time.
No method stood out in any profile. So the aim became fewer rounds, with fewer steps in each.

## Method

`trials/feed/cost.py` starts real processes in one region, with files in memory. It streams skewed puts of random values, and reads each thread's CPU time
and wake-ups from the kernel. Figures are percent of a core for each server, without the compilers. A probe writes a new key, reads it until it has the
right value, and so times freshness; its reads are in the figures, at about 0.5. There are six one-core servers and 12 partitions, so each server stores half of the updates.

    PIN=0,1,2,3,4,5 REST=6-15 cost.py 1 6 p12 w1000,1024,12 w1000,1024,8 w150000,200,10 w150000,200,6 w6000,15000,5 i3 i6

## The result

These are three runs on a quiet 32-core virtual machine, with both builds side by side on separate cores. The later build, 80d6abef, also has
that day's other changes, such as slices on six servers and the new stream index. The JVMs were under a minute old.

| Updates a second | Before (24831c69) | After | Wake-ups a second | Median from save to read, ms |
|---|---|---|---|---|
| None | 3.2, 3.4, 3.1 | 1.3, 1.3, 1.4 | 178 to 47 | |
| 1,000 of 1 KB | 10.0, 10.0, 9.6 | 5.1, 5.2, 4.8 | 520 to 104 | 101–214 to 236–293 |
| 150,000 of 200 B | 24.2, 20.4, 19.4 | 19.6, 14.6, 14.4 | 629 to 220 | 57–67 to 102–134 |
| 6,000 of 15 KB | 40.3, 23.6, 22.6 | 32.8, 16.8, 17.3 | 761 to 342 | 80–230 to 79–240 |

An update of 200 B thus costs a replica 1.9 µs in place of 2.7, and one of 15 KB 58 µs in place of 79, compaction included. Leaders and followers were not
measured apart. At 15 KB that is still 3.8 CPU-seconds a GB, or three and a half times the roofline. The largest parts are the write to the file and compaction.

## What was built

| Change | Why this way |
|---|---|
| One poll for each pair of servers (`LeaderLinks`, `SharedPoll`) | Each poll names every position. The leader keeps nothing between polls, so lag and the safety of two leaders rest on the same rules as before |
| Short jobs share a hand-over (`JobBatches`) | A batch that takes over 10 ms is broken up, so a partition that is stuck holds up no other |
| Leaders answer from the chunks that they have just made (`RecentChunks`) | A chunk goes when its last follower has taken it, so collections seldom copy one |
| The loop runs on the thread of its sockets | A call and its reply cost no hand-over |
| Periodic work runs on multiples of its period | Timers that had drifted apart now share a wake-up |
| A fetch after an empty one waits 1 s, for a single byte | An idle reader wakes once a second and not 10 to 40 times, and the first record after a pause comes sooner than before |
| Records gather for 250 ms on one core, and not 100 | See below |
| Only the quickest copy is asked for a proof | The others are asked 150 ms later if it has no current one |
| Replies, received chunks and compaction use recycled arrays | Garbage at 15 KB fell from 2.42 bytes for each byte stored to 0.99, on a server that leads a third of its partitions. At 200 B it is 4.1 |
| A reader keeps only its own partitions of a large topic's metadata, and asks less often (`CursorMetadata`) | Kafka describes only whole topics. With 7,500 partitions that was 4.6% of an overloaded idle server's profile |

On a shared machine, in single runs with two servers to a core, the first three together took 13.5 to 9.6 and 10.4 at 1,000 updates a second, and 5.5 to 3.7 and 4.0 when idle.
The next four, with a connection timer that sleeps until its first deadline, took those to 6.3 and 2.3.

## What each change gains by itself

`trials/feed/switches.patch` turns one thing off at a time. These are single runs of 8 s at 1,000 updates a second, on a shared machine with two servers to a core.
A repeat of the first row, while another cluster started on the same cores, gave 4.0. So only the loop's thread and the gathering clearly pass the noise.

| Variant | CPU | Wake-ups a second | From save to read: median and most, ms |
|---|--:|--:|---|
| As built | 5.4 | 107 | 276, 439 |
| A poll for each partition, answered from the files | 5.7 | 124 | 302, 434 |
| A hand-over for each job | 5.5 | 126 | 239, 413 |
| No recent chunks | 6.1 | 115 | 269, 429 |
| The loop on a thread of its own | 6.8 | 186 | 305, 437 |
| Records gather for 100 ms | 8.6 | 166 | 238, 305 |
| Records gather for 400 ms | 5.1 | 89 | 390, 646 |

Gathering for 400 ms saves little more than for 250, and delays every write by another 100 ms. The effect on the reads' tail was not measured by itself.

## Options that were argued and not built

| Option | Why not |
|---|---|
| A session that names only changed partitions, as Kafka's fetches have | It needs epochs and a way to start again. A server has 15 to 150 replicas at the sizes of the sizing guide, where an entry costs far less than the message |
| The leader pushes | A follower dates freshness from its own request. A push would need two clocks to be compared |
| Small chunks are stored on the loop | It saves two hand-overs, but a stalled disk would stop reports and every other partition |
| Recent chunks under weak references | They need no limit, but the collector would decide what the simulation does |
| The reader rests between fetches, in place of the broker gathering | A waiting read could then hurry it. It costs a second wake-up in each round |
| Recycling a leader's chunks | A reply shares the array until it is written, and the transport doesn't say when that is |

## What it costs

- On one core, a write is readable about 80 ms later at the median, and the slowest probe took 441 ms in place of 283. From ten cores on, records gather for 25 ms as before.
- While no writes flow, a silent leader is passed over after at most 1.7 s in place of 1.5, and a silent broker after 2.5 s in place of 2.
- A broker takes one request at a time from a connection. So a cursor that opens beside an idle fetch closes that connection, and pays for a new one.
- A leader's followers no longer read its newest bytes from the file, so damage there waits for the scrub or a read.

## Wrong guesses and mistakes

- Sharing polls was expected to be most of the gain. With 12 partitions a pair of servers shares only one or two.
- The first idle fetch slept until its request's timeout. Kafka's client looks for silent connections only between two polls, so a push's reader would have
  noticed a silent broker after 10 s and not 3. Reading the code found that; no test did.

## What is left

- An idle server with data takes 1.3%, against a target of 1. It makes two reports, two polls for the control state, a proof, a fetch and a poll for each peer each second, and scrubs its files.
- Reports, proofs and polls still cost CPU for each partition, though no longer a message. During a push, each follower still asks for its base's blocks by itself.
- An idle log node of one region fell from 15.6 to 9.3% and a controller from 5.5 to 4.4, only because they are asked less. The rest is their own ticks of 100 to 250 ms,
  which set how soon faults are noticed. With 7,500 partitions, two fifths of a log node's idle CPU went to taking stock and sampling every log.
- An overloaded machine can stay so. Once proofs stop for 5 s, each leader appends a heartbeat for each partition each second, which costs far more than the proofs did ([H230](bugs/H230-heartbeats-deepen-an-overload.md)).
