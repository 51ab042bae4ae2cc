# A push beside the real stream

**The cure is not in the product yet.** It is two settings, in `trials/log-threads.patch`, which came too late for a run of the log's fault tests.

## The problem

At its real shape a log node leads 250 partitions, which take 75 MB/s of 15 KB writes from many clients, with TLS. A study on five shared cores saw a push beside that run at 22 to 104 MB/s, and guessed at `LiveDelay`.
The targets are 100 MB/s in every run with saves under 0.7 s at p99, and a refill of 450 MB/s.

    ./tarn bench bulk --only busy --tls --others-dir /dev/shm --push-mb 2500

## What was measured

Six runs on a quiet 32-core virtual machine, with four cores for each log node and the leader's files on the disk. `trials/busy-log-variants.patch` has the switches, and a sampler of the leader's threads.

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

## Next steps

1. Apply that patch, and run `lab/log-faults`.
2. `LiveDelay` allows a quarter of the fetches to be 150 ms late, which is far too much for a p99 of 0.7 s. Steer the push's bytes, and not only its connections, by the saves' own delay.
3. Double the hold only for a cut that follows a widening, and judge no answer that was asked for before the last cut.
4. Measure the refill, with a limit of 200 s for the run. If `LiveDelay` protects the saves, delete `CatchUp`'s rate.
5. Profile the stream's 2.2 cores, and the spans' one.
