# An alarm that gets a read thread its core back

## The problem

At half of its peak, a message's p99.9 through a push was 5.3 ms, against Valkey's 1.3. [Ranks](threads.md) keep other threads behind reads, but Linux still hands one the core now and then.
That happens when the read thread has run ahead of its share, and then wakes after a very short pause or is interrupted. The kernel chooses again only at its next tick, 4 ms later, or when a thread wakes.
New requests wake nobody, since the read thread is already runnable. A wide read's server sleeps thousands of times a second, so it meets this often.

## A model

`trials/links/alarm.c` has reads of 40 µs beside a feed and a push, and counts how long those ran while a read waited. Cells are the p99 of that in ms, for each run of 4 s on a shared machine with Linux 7.3.
Its p99.9 was too noisy to use.

| | 12,000 reads a second | 18,000 |
|---|---|---|
| As it was | 2.6, 2.4, 3.3 | 3.7, 3.8, 3.9 |
| The reader naps after a busy spell, until it is owed the core again | 3.2 | 3.0 |
| The feed at nice 19 | 0.01 | 2.7 |
| The feed idle-ranked, which would let reads starve it | 0.3 | 0.01 |
| **An alarm 0.6 to 1.4 ms ahead, which the reader keeps putting off** | **0.04 to 0.56** | **0.35 to 0.56** |

The alarm cost about 1 µs a read, and rang 15 to 120 times a second. A thread that simply wakes every 0.8 ms had been tried before, and took 4 to 5% of the core.

A real-time rank for the reader was not tried. It needs rights, and a reader that spins on a queue whose writer it has displaced would stall for most of a second.

## What was built

A read thread with over 4,000 gets a second sets a kernel timer 1.2 ms ahead, every 0.6 ms. If it stops doing so, the timer wakes a thread with a short slice, up to four times. That thread does nothing,
but the kernel chooses again when it goes back to sleep. With fewer gets most alarms would be false, so there are none.

## What it gave

A real server at 12,000 keys a second through a push, for 20 s each way, in one run (`trials/reads/holes.py`):

| Who had the core while the reader waited | Spells over 2 ms: without | With |
|---|--:|--:|
| The server's loop, the feed and compaction | 18 | 3 |
| The compilers | 14 | 1 |
| The collector | 3 | 3 |
| The alarm's thread, all within one tenth of a second in which reads stalled for 340 ms. The host is the likely cause | | 6 |

On a quiet machine, in one server that had the alarm turned on and off between trials of 30 s with a push. Cells are the p99 of each window, in ms.

| Keys a second | Without | With |
|--:|---|---|
| 13,000 | 2.4, 2.5, 42 | 1.2, 1.1, 2.5 |
| 16,000, with the core 89 and 94% busy | 6.7, 9.1, 4.1 | **25, 6.3, 11** |
| 19,000, with the core full | Reads failed, 22, 15 | 26, 14, 41 |

So it helps p99 below the peak, and not at it. **It did not cure the p99.9,** which was 5.8 ms in one later trial at 7,000. At 16,000 it was worse, in a trial whose reader took 8% more CPU a key; in the other pairs the difference was 1%.
**It has not been measured on a server of several cores,** nor on the 1 KB main job.

The alarm was later found to cost 3.4% of a read thread, and is now [put off less often](stalls.md#the-read-thread).
