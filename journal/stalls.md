# What holds a fan-out server back: its stalls, its other threads, and our own benchmark

## The problem

`fan-out-1x15KB` held about as much as Valkey, against a target of 1.5 times. A message's p99.9 at half the peak was 5.8 ms, against 2. [Lean links](lean-links.md) left three leads:
trace the slow reads, cut the other threads, and search the shapes in which wake-ups don't hide gains.

Unless a section says otherwise, figures are from `bench ladder --one-region` on five cores of a crowded virtual machine with AMD EPYC cores and Linux 7.3. The same build's read thread took from 34 to 58 µs a key there,
depending on the minute. So variants took turns inside one server. [`trials/stalls`](trials/stalls/README.md) has the tools.

## Beside Valkey

`bench peers --quick` ran three times on one virtual machine of 32 cores, with the two shapes side by side on 16 cores each. The build was 389e5d47, which has this entry's changes and lacks the cure of H1730.
[`fan-out.csv`](trials/stalls/fan-out.csv) has up to the last 19 trials of each search, with decimals cut off, and a failed read as 60,000 ms. Rates are thousand keys a second.

| Shape | Run | Tarn held; failed | Valkey held; failed | Ratio | p99.9 at half the peak: Tarn; Valkey |
|---|--:|---|---|--:|---|
| `fan-out-1x15KB` | 1 | **None; 9.9** | 13.0; | Under 0.76 | |
| | **2** | **14.6**; 15.6 | **13.7**; 14.5 | **1.07** | **1.5**; 1.4 ms |
| | 3 | None; 17.2 | None; 14.2 | | |
| `fan-out-2x15KB` | 1 | **None; 13.6** | 16.2; 16.3 | Under 0.84 | |
| | **2** | **26.6**; 28.2 | **18.9**; 19.9 | **1.41** | **3.1**; 2.4 ms |
| | 3 | None; 26.6 | None; 18.7 | | |

**The target of 1.5 is missed on both shapes, and only run 2 ended.** Its p99.9 met 2 ms with one key a message, and missed it with two. The host withheld 2 CPU-seconds from that run, and 159 and 187 from the others.
In run 3 it took up to 16% of the cores, and the searches ended with nothing held. The old build did not run, so the gain of this entry's changes in held rate is not measured.

**Run 1 is a real failure of Tarn's, and is not explained by stolen time.** Its p99 stayed at 6 to 10 ms all the way down to a core that was 60% busy, in trials with nothing stolen. We ended it after 450 s. The likely cause, which [a model has since reproduced](fresh-pages.md):

- The machine was new, so the host had yet to supply most of its pages. [That costs 2.9 µs a KB](push-cost.md).
- A base is written in whole huge pages, and the kernel zeroes one without yielding. That is 6 ms, twelve times a second, which no rank or alarm can interrupt.
- A push avoids new pages by overwriting a retired base's files. But Valkey's search had ended, so Tarn's trials followed each other before those files could be wiped.

If so, any server too large for spare files has these stalls on such a virtual machine. A server now turns to small pages when it meets a slow huge one.

The shapes `-polling` and `-mtu1500` **still have no held rate,** and `main-job-tls` was not run. Their CPU at fixed rates is below.

## Our benchmark had handicapped Valkey

Valkey "collapsed" in earlier runs, and we had taken that for its nature. A profile of one collapse had 24 of 45 µs a key in zeroing new pages. It held 522 MB and had **9.6 GB resident**, growing by 300 MB a second.

We had turned jemalloc's decay off, to keep huge pages. It then merges free blocks of 16 KB into large extents, and by default won't split an extent for a block 64 times smaller. So it took new memory whenever replies piled up.
With `lg_extent_max_active_fit:63` Valkey stayed at 695 MB through the same overloads. **Earlier held rates of Valkey on the fan-out shapes are therefore too low.**
With values of 1 KB its memory stayed at 680 MB either way, up to 800,000 keys a second in one run each, so the main job's figures stand. `10x15KB` and `score-100x15KB` were not measured again, and may be affected.

Its copy avoidance saves nothing with TLS: 22.5 to 24.5 µs a key with it and 22.7 to 23.6 without, in three turns of `fan-out-2x15KB`. With one key a message it had the longer tail near the peak, in both of two turns. It is now on only without TLS.

## Who stalls the read thread

Spells in which it could run but didn't, in one trial of 30 s at 19,000 keys a second through a push and a swap:

| Who had the core | 0.3 to 1 ms | 1 to 2 | 2 to 4 | Longer |
|---|--:|--:|--:|--:|
| The stream: fetching, and storing | 381 | 46 | | |
| The server's loop | 196 | 38 | | |
| The quick compiler | 81 | 22 | 3 | |
| The push, compaction and the optimising compiler | 262 | 12 | | |
| The kernel's timers, the keyring, and the host waking the core | 63 | 3 | | |
| The collector, or anything else that blocked it | | 1 | 4 | 2 |

So [the alarm](core-alarm.md) bounds the lower ranks, and **the young collection is the only regular stall over 2 ms.** The swap caused none. The read thread had 90 minor page faults a second, which took 0.4% of its time.

**A scrape of `/metrics` was the worst stall, and no benchmark has one.** It takes 20 ms of CPU with a new TLS connection, and its threads had the reads' rank. Four scrapes at 15,000 keys a second made 14 spells of 2 to 8 ms.
`Scheduling.rankByName` now lowers them, and the JVM's housekeeping threads. Four scrapes at 12,000 then made none over 2 ms. A list of threads to lower is safer than a list to spare, since a thread can't rise again.

Two trials at moderate load had a p99.9 of about 80 ms that we did not trace. H1730, which was found later, would explain them.

**On this machine, trials near the peak don't fail by stalls.** Their slow reads came in spells of 0.1 to 4 s with the core full, no gap over 4 ms between replies, and every function dearer: the kernel by 1.3 times, and TLS and Java by up to 1.9.
Valkey's failure in a trial at 16,000 looked the same. Our guess is a busy sibling thread on the host, which a core that never sleeps can't leave. So a rate holds if the whole process's CPU fits in the host's slowest seconds.
The push, which must end in time, counts too.

## The collector

A young collection takes 3 to 5 ms, every 4 to 7 s, with only 1 to 3 MB surviving. Roots and weak references, dirty cards, and copying each take about a third. At half the peak, by arithmetic, that delays 0.06% of reads past 2 ms.
Of 20 MB of garbage a second at 8,000 keys, the stream's two copies of each value are 9, reads 4, and the JDK's TLS under Kafka's client 3.

| Tried | Result | |
|---|---|---|
| Shenandoah | 11 of 12 pauses were under 0.9 ms. A key cost 0 to 4% more on this shape, and **8 to 18% more at 1 KB**, in the rig of lean links. Its threads took 2% of the core | Rejected |
| A heap of 512 MiB, with twice the eden | Half as many pauses, of 4.2 to 5.1 ms. The start's objects stayed young for longer, and made two of 14 and 17 ms under traffic | Rejected |
| Passing arrays to Netty's engine, so that no connection dirties a card | No shorter pauses, and 0.6% of CPU, which is noise | `engine-arrays.patch` |
| Recycling the stream's records and chunks | Not built. Replies, keys and ids share those arrays, and nothing says when the last is done. It would halve the number of pauses, and shorten none | |

**Not cured:** about 0.3 MB is promoted in each collection. Two full collections that were forced took 95 and 148 ms. We first expected one every half hour, when the old generation's first 128 MiB are full.
But in a test program with the server's collector settings, JDK 25 grew that generation up to the heap's limit without one. So by arithmetic they come every 3 hours with a heap of 1 GiB, and every day and a half with 8. No benchmark runs for that long.

## The read thread

Each row is the median ratio of the read thread's CPU a key, over 230 to 290 turns of 25 ms, at 15,000 keys a second. A variant that changed nothing gave 0.992 and 1.002.

| Variant | CPU |
|---|--:|
| No alarm at all | 0.966 |
| **The alarm put off every 1.0 ms and set 1.4 ahead, in place of 0.6 and 1.2** | **0.985** |
| No meters; no check of rights; no balancing between threads | 1.007; 1.004; 1.002 |
| No sampled gets in the queue; no touching of the value; a connection's objects touched before the read | 1.012; 0.991; 0.995 |
| Those six and the arrays together | 0.982 |

The alarm was the only part that showed, and its new setting rings as late as the old on average. **There is nothing left to take out piece by piece.**

We guessed that the queue makes a backlog last, since a connection's state goes cold between its read and its write. With stalls of 4, 8 and 18 ms, never queueing gave 0.98 to 1.01, and always queueing 1.00 to 1.03.

A message costs one `recv`, one `send`, at most one `epoll_pwait2`, and a fifteenth of a timer. The kernel's copying and zeroing are under 3%. So neither system calls nor buffers have more to give.

| µs a key, in one profile or trial each | Sleeping clients, 8,000 a second | Polling, 22,000 |
|---|--:|--:|
| Waking the client, and being woken | 16.2 | 1.5 |
| The rest of the kernel, for both ends | 18.7 | 11.3 |
| BoringSSL and the C library. The cipher is 1.3, and no other function has over 0.5 | 6.8 | 4.8 |
| Loading and copying the value | 3.0 | 2.3 |
| Other Java | 7.8 | 4.7 |
| **The read thread** | **52.5** | **24.6** |

Side by side, Tarn's read thread and Valkey took 32.8 and 34.2 µs with polling clients at 14,000, and 36.5 and 39.5 over the link with an MTU of 1,500 at 12,000. Tarn's other threads added 4 and 5 without a push.
The link doesn't spare the server a wake-up: sending an interrupt to the client's core took 14% of its core, and taking the client's two a message over 20%. A real card would differ, and we had none.

In the rig, with sleeping clients, Tarn's read thread now does 1.12 times Valkey, the prototype with its own loop and records 1.33, and C 1.42. With polling ones they do 1.34, 1.70 and 1.77.
Half of the prototype's lead is BoringSSL's scattered state, and most of the rest is Netty's path from a descriptor to its link.

## The other threads

They take a tenth of the core through a push, whatever the rate of reads, and a young server's compilers another 5%. In ms of 31 s, with a push of 500 MB and 140 MB of updates:

| Work | ms | Of which |
|---|--:|---|
| Fetching the push | 802 | The socket 262, the JDK's TLS 242, checksums and copies 107 |
| Storing it, sealing it, and wiping the retired base | 592 | |
| The server's loop | 587 | Asking after each write which pushes are ready, 62 |
| Fetching the stream | 321 | |
| Storing it | 411 | Opening files and starting segments, 89 |
| Compacting it | 360 | |

**We cut none of it.** No item that could go is over 0.8% of the core. BoringSSL under Kafka's client is the largest, and would need a channel of our own to avoid two more copies.

## What is left

Over loopback with sleeping clients, C itself does 1.42 times Valkey with no feed and no push, so the target of 1.5 is out of reach there. An own loop and record layer would give Tarn about 15%, and halving the other threads 5%.
The next step is a pair of machines with real cards, since about a third of the present cost is this virtual machine's interrupts.

## A second look, near the peak

Build 962a8a51 ran on five cores of another shared machine, whose host was faster. Each row is one trial of 30 s through a push and a swap, or several.

| Thousand keys a second | Tarn: µs a key; the core's load; the worst window's p99 | Valkey: µs a key; load |
|--:|---|---|
| 21, six trials | 32.6 to 36.9; 67 to 78%; 1.2 to 2.8 ms | |
| 26 | 32.9 and 32.7; 86%; 3.1 and 1.9 | 31.2; 75% |
| 29 | 29.7; 88%; **8.0** | 29.6; 79% |
| 32 | 29.7; 96%; **5.6**, and void | |

Valkey's trials were all void, as the generator sent late, and the larger bursts flatter its CPU. Tarn's last four ran under `perf`.

**Stalls no longer set the held rate here, and CPU does.** With the core 96% busy, the p99 was still about 5 ms. So halving the collections would gain little, and we did not build it.
The profile from 26,000 to 32,000 is flat. These are shares of the core, of which 12% was idle:

| | % |
|---|--:|
| The read thread | 72 |
| Of that: BoringSSL; loading and copying the value; the kernel zeroing and filling the socket's pages; waking the client; finding a connection's objects | 12; 6; 6; 4.5; 3 |
| The optimising compiler | 3.3 |
| Fetching the push. Its cipher, checksums and copies in the JVM's own routines are 1.2 | 2.8 |
| Sealing, wiping and compacting; the loop; storing the push | 2.0; 1.8; 1.7 |
| Storing the stream; fetching it | 1.1; 0.9 |

No other function of those other threads has over 0.6%. The socket's pages cost twice what they did on the earlier machine, and are the kernel's: this one zeroes every page that it hands out.
**So the target of 1.5 stays missed, and no small change is left that would show in a held rate.**

One push of about 35 was served only 80 s after its seal, with no warning in the server's log. Other programs kept the shared disk full of work then, and the sealing thread used little CPU. It was not traced.

## The main job against 0.5.0

On six servers a key cost 4 to 6% more than in 0.5.0, at the same held rate. On `one-server` at 750,000 keys a second, the read thread took 843 and 828 ns against 829 and 820, in two profiled trials each.
In an unprofiled one it took 792 against 857, but the host withheld a tenth of the old build's time. Copying cost 20 ns more, though its code is the same, and the network's Java 10 less.
Turn by turn in one server, in 301 turns each, where no change gave 0.998:

| Without | The read thread's CPU | |
|---|--:|---|
| The alarm | 0.995 | Kept, for the tail |
| The gets that are queued as samples | 0.996 | Kept, since the queue learns its pace from them |
| Counting gets for the balance between threads | 0.993 | A lone thread no longer counts |
| All three | 0.980 | |

**The other 2 to 4% is not explained,** and did not show on one server. The client's new choice of servers and its hedges may make more messages, which we did not check.
