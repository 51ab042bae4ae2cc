# A push beside the real stream

A log node now has more threads, which doubled the push. The saves beside it still miss their target. [Steering by their delay](#steering-by-the-streams-rounds) came close, but lost on a narrow link, and is not in the product.

## The problem

At its real shape a log node leads 250 partitions, which take 75 MB/s of 15 KB writes from many clients, with TLS. A study on five shared cores saw a push beside that run at 22 to 104 MB/s, and guessed at `LiveDelay`.
The targets are 100 MB/s in every run with saves under 0.7 s at p99, and a refill of 450 MB/s.

    ./tarn bench bulk --only busy --tls --others-dir /dev/shm --push-mb 2500

## What was measured

Six runs on a quiet 32-core virtual machine, with four cores for each log node and the leader's files on the disk. `trials/busy-log-variants.patch` at commit `583942b1` has the switches, and a sampler of the leader's threads.

| Variant | Push, MB/s | Save p50 / p99 beside it, ms | Alone | Leader's cores, alone and beside it | Its two busiest threads |
|---|--:|--:|--:|--:|--:|
| Before: 2 network and 4 request threads | 82 | 501 / 1,233 | 332 / 546 | 2.7, 3.2 | 82%, 69% |
| The same again | 80 | 374 / 1,260 | 288 / 409 | 2.2, 2.8 | 84%, 69% |
| Without `LiveDelay` | 135 | 810 / 1,570 | 281 / 384 | 2.1, 2.9 | 97%, 88% |
| **6 and 8 threads** | **146** | 531 / 1,126 | 285 / 399 | 2.3, 3.5 | 63%, 44% |
| Both changes | 163 | 569 / 1,157 | 276 / 377 | 1.9, 3.6 | 48%, 41% |
| 6 and 8 threads, and records that compress. The host withheld 61 CPU-seconds | 109 | 840 / 1,685 | 334 / 604 | 3.3, 3.8 | 31%, 28% |

**The swing was a loop through two full threads.** With TLS, Kafka's network threads encrypt every byte. Once the push had 16 connections to each follower, two threads were nearly full, and the stream's fetches waited behind the push's.
`LiveDelay` rightly saw that, and cut the push to 4 or 2 connections. It doubles its hold at each cut, so the push then stayed narrow for 10 s and more. With six threads it made no cut in the whole push. So the guess named the messenger.
The two kinds of thread were raised together, and the sampler can't tell them apart by name. That the full ones were the network's is inferred from there being two.

**The saves still miss their target, and the leader's cores stand in the way.** A push that nothing limits fills 3.5 of the 4, and saves then take 0.9 to 1.2 s at p99 in each step of 2 s. In the steps at about 60 MB/s of push they took 0.42 to 0.46 s.
The stream alone takes 2.2 cores here, about 0.3 of them for the compiler. The study's 1.2 had no readers.

**Spans cost the leader about a core** at 5,000 puts a second, in that one disturbed run, where zstd alone should take 0.4. The follower wrote a quarter of the bytes. By the study's prices the core costs $20 a month, and the traffic that it saves about $470.

**The refill has no figure.** Each run reached its time limit of 118 s during the refill, with the rate's limit lifted. The trace shows `LiveDelay` falling to one connection in most runs as the copies came into sync, and taking up to 25 s to regain 16.
So the product's limit is unchanged. When the node was killed, saves took 3 to 4.5 s at p99.

## Steering by the streams' rounds

`trials/steer-by-rounds.patch` has the design with its tests, and `trials/busy-log-variants.patch` the switches and traces that go on top of it.

A **round** is the time from one answer of a stream's fetcher to its next, with the append and the sync. A client has one request under way to each node, so a save waits for two to four rounds: one of 88 ms gives saves of 285 ms at the median.
The patch compares the mean round with what the same leader gave without a push. Above 40 ms more it takes a step down a ladder of 16, 12, 8, 6, 4, 3, 2 and 1 connections. A refill may take 40 MB/s for each connection allowed, and at least its old rate.

| Not built | Why |
|---|---|
| Permits or a byte rate for a push's fetchers | Sixteen fetchers that take turns each fall 5 s behind, and so out of sync |
| The leader delays a push's appends by its saves' delay | It knows that delay exactly, and no follower would fall behind. But it can't tell a push's harm from any other without the same guess at what is usual. It is the design to try if this one can't be mended |
| Larger TLS writes | Kafka writes each record of 16 KB by itself, and reads files 32 KB at a time. A wrapped engine could only halve the writes, for perhaps 0.2 cores |

Three pushes of 2 GB in turn, in one cluster on a quiet 32-core virtual machine. The stream alone had saves of 285 ms at p50 and 375 to 590 at p99, on 1.7 of the leader's cores.

| | Push, MB/s | Save p50 / p99, ms | The farthest follower's mean round, median / p90 of the half seconds | Leader's cores |
|---|--:|--:|--:|--:|
| Steered | 112 | 339 / 712 | 97 / 123 ms | 3.2 |
| Sixteen connections, as the product had in its one run | 163 | 519 / 1,185 | 129 / 179 | 3.3 |
| Steered | 102 | 349 / 830 | 96 / 133 | 2.9 |

So it meets the rate, and misses 0.7 s by 2 and 19%. The pushes lasted under 20 s, and took 6 s to get going, which flatters the p99 and hurts the rate. In the full steps of 2 s, p99 was 0.5 to 0.96 s.
Beside the unsteered push the network threads took 2.2 cores, over half of that in the kernel, which here also feeds the simulated links. An earlier run was void, as the host withheld 1,247 CPU-seconds. It ranked the two the same way.

**It lost on a narrow link.** `tarn bench bulk --only push --link-mbit 250 --push-mb 400 --partitions 48`, on five shared cores, one run each:

| Rule | Push, MB/s | Save p50 / p99, ms |
|---|--:|--:|
| **The product's** | 9.0 | 830 / **2,213** |
| The first draft, which took a delay that outlasts one connection for the usual | 11.5 | 1,051 / 5,935 |
| Without that | 11.0 | 1,195 / 7,283 |
| And with each round weighed by its length, as in the patch | 13.5 | 2,299 / 10,311 |

Both mends were guesses, and neither helped. A trace of the third row showed the followers climbing to 16 connections, and staying there for about ten seconds. Their rounds were *below* the usual, which had been learned while the nodes were cold.
From there the ladder took 15 s to come down, since most half seconds look well on a link that fills in bursts. The product's rule measures against the quickest round, which a cold start can't raise, and halves at once.
A write fails after 15 s, so we kept that rule. With the first draft, ten of the 23 classes of `lab/log-faults` were run, and passed.

**The refill still has no figure.** With the patch the wiped follower was allowed 640 MB/s, and its rounds were no later than usual. It was not ready after at least 45 s, when the run's time ended, with about 10 GB to copy. So it made
under about 250 MB/s, or something else held its readiness back. The leader's network threads took only 0.4 cores more than without a refill, so the limit is neither that rate nor those threads. When the node was killed, saves took 3.9 s at p99.

## Next steps

1. In the patch, hold the usual round to at most 50 ms over the quickest, and halve at a delay that the product's rule would halve at. Try the narrow link first.
2. Find what limits a refill. `BusyLog` prints its steps only when it has ended, so give the run 300 s.
3. A cold log can't take the real stream: in the first 10 s saves took 3 to 7 s, while the compiler had a core.
4. Profile the spans' core.
