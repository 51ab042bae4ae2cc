# The cost of a read on its thread

## The problem

On the main job a key cost the read thread 1,545 ns, about as much as all of Valkey, where a bare C sender needs 710 to 790. The profile
gave 218 ns to the look-up, 287 to Netty, parsing and admission, 308 to copying and 830 to the kernel.

## The instrument

`trials/reads/Stand.java` is the real read service and listener over 500,000 keys of 1 KB in six partitions, with streamed writes but no feed.
`drive.c` sends it 17,000 messages of 50 keys a second, open-loop and about Zipf 1, on 18 connections. It checks every key and every eighth checksum.

    javac -proc:none -d cls -cp 'build/lib/*' journal/trials/reads/*.java && cc -O2 -msse4.2 journal/trials/reads/drive.c -o drive -lm
    taskset -c 8 java @deploy/jvm/common.options @deploy/jvm/server.options -XX:+UseSerialGC -cp 'cls:build/lib/*' Stand DIR PORT 500000 1024 6
    ./drive 500000 50 17000 18 8 PORT:LISTENER_THREAD PORT:LISTENER_THREAD

The shared machine (AMD family 26, Linux 7.3) drifted by 50% within minutes, and turns of half a second still ranked builds wrongly. With
all builds up on one core and turns of 50 ms, their differences repeat within 1 to 2%. Compare only figures of one row.

The roofline there: a cache miss takes 160 to 190 ns, or 5 to 10 when many overlap. Copying an entry to a ring takes 150 to 170 ns in C (`copy.c`).

## Each change by itself

| Change | ns a key, before and after | Kept |
|---|---|---|
| One source for each version, and prefetch lists for the stream's index, with checked reads (`checked-prefetch.patch`) | 825, 818 | The source |
| **That, and all look-ups by bare address, under a pin** | 825, 781; later 1,224, 1,110 | Yes |
| **Cubic on the listening socket, not on each connection** | 1,110, 959 | Yes |
| **Base slots fetched only for keys that the stream doesn't settle, and one line of each page of an entry** | 898, 884; 920, 900 | Yes |
| Two more lines of each entry fetched | 962, 985; 909, 917 | No |
| Every line of each entry fetched, with values of 256 B | 518, 506; 561, 569; 570, 586 | No |
| Every line of the next eight entries fetched (`ways-to-copy.patch`, as the next two) | 959, 1,003 | No |
| Gathered in a hot buffer, then one `memcpy` to the ring; with non-temporal stores | 959, 1,016; 997 | No |
| The ring's lines written to first | 959, 1,030 | No |
| Answers gathered in an array, flatter partition records, and no branch between copies (`fewer-branches.patch`) | 907, 903; 924, 926 | No |
| No lending | 959, 1,008; 907, 934; 924, 919; 962, 963; 909, 900 | Lending stays, for busy connections only |
| `-XX:PerMethodTrapLimit=0`, so that no branch deoptimises | 903, 946; 926, 958 | No |
| A loop of our own in place of Netty, both without lending (`OwnLoop.java`) | 934, 879; 919, 870 | No |
| All that was kept, against the start | 1,058, 884; 1,157, 900 | |

**Pacing.** A call graph showed timer interrupts under `tcp_write_xmit`. Servers asked for Cubic on each accepted connection, but one that has begun
under BBR stays paced. The benchmark set Cubic on Valkey's listening socket, so only Tarn paid. This was the largest gain, and it is only one where BBR
is the system's default.

**Pins.** A reader counts itself in one of 64 stripes, and a closer zeroes the address and waits for both halves of each stripe. Readers never
wait, and no cache line is shared between cores. There is still one walk for all kinds of keys, not a fast path beside a general one.

**Our own loop** saves 5 to 6%, or 3 to 6% against Netty with lending. That is a ceiling: it has no TLS, calls, limits, partial frames or
back-pressure. With TLS and one 15 KB key a message, Netty and Tarn's network code take 4.8 µs of 60. That doesn't pay for a second transport.

**Lending** stops once a caller has paused for 20 ms with a loan open, and resumes when two of its messages come within 2 ms. The gain was
measured earlier, with lending off altogether: 37 to 54% of a quiet client's time. This rule's own gain was not measured.

**Rare branches.** The deoptimisation log showed the search being thrown away under load, when a key first wrapped round the end of a table, or
first met an entry that compaction had moved. Those are now arithmetic, or in a method that is compiled apart. Their effect on the tail was not measured.

## Wrong guesses

- That flat look-ups would give the 220 ns of the earlier prototype. They gave 45 to 115.
- That the instructions left in the profile could be saved. Their time moved to the next cache miss.
- That the host disabled speculative store bypass, which would have explained the slow sorting loop. A test in C showed that it doesn't.

## What is left

On a quiet 32-core virtual machine (family 25, Linux 6.18), overloaded in the main job, a server's core went to: the kernel 32%, copying 19%, other
threads 16%, parsing and admission 9%, prefetching 9%, the look-up 8%, and Netty with Tarn's network code 4%. In C, a prefetch instruction
and non-temporal stores halve the copy, and Java has neither. The kernel's part falls only if requests share messages.

**Scores of streamed rows are very slow.** `score-100x15KB` saturates at 30,000 to 40,000 keys a second, where Valkey sends 170,000 whole values.
Streamed puts are compressed, the hot keys are the streamed ones, and a view decompresses all 15 KB on every read: zstd is three quarters of the read
thread. [Keeping the excerpts](scoring.md#compressed-and-merged-rows) has since cured that.

## The main job

`bench ladder --shape main-job RATE:push valkey:RATE:push`, on quiet 32-core virtual machines (family 25, Linux 6.18). Each cell has thousand keys
a second for each server core, and then the worst window's p99 in ms, in the order of the trials. The rates were chosen, not searched for.

| Commit | Tarn | Valkey |
|---|---|---|
| `8eb4b166`, before this work | 490: 72 | **520: 1.2** |
| `f38c2098` | 800: reads failed, with 7% stolen by the host. 1,000: reads failed | 540: reads failed, with 1.6% stolen. 660: reads failed |
| `f38c2098` | 716 and 800: reads failed. **640: 3.2** | **495: 1.2.** 549: 24 |
| `65ebdff7` | 670: 422, with 1.7% stolen. **750: 4.2** | 520: 9.2 |
| `65ebdff7` | **675: 4.8. 720: 4.4** | **480: 1.1** |
| `65ebdff7` | 675: 7.0, with 1.1% stolen | **500: 1.1** |

Against Valkey's best of 520, that is 1.44 and 1.38 times, and a third run with no valid trial. **The target of 1.5 is missed.** A key costs the
server 1,200 to 1,350 ns, where it was 1,905. Each run's first trial was its worst, so a server is probably still compiling then. At 750 the core is 91% busy.

## Three runs in turn with 0.3.0

One quiet 32-core virtual machine ran `d6214121` (`bench peers --shape main-job --at RATE`) and `796a142b` (`bench ladder`, with Valkey) in turn. Each run's rates followed from the last
run's outcome. Each cell has thousand keys a second a core, and the worst window's p99 in ms.

| Run | 0.3.0 | `796a142b` | Valkey |
|--:|---|---|---|
| 1 | 470: 10.3, void with 1.4% stolen | 840 and 910: overloaded, and reads failed | 560: 205 |
| 2 | 430: 6.1, void with 0.5% stolen | 735: reads failed, void with 9% stolen. **805: 4.9** | 520: reads failed, void with 18% stolen |
| 3 | **390: 2.1** | 760: 26 in the first window, then 4.5. 830: 8.2 | **480: 1.0** |

A key cost the server 1,150 to 1,220 ns in the trials that weren't void, and 2,010 to 2,190 in 0.3.0's three. One of six trials held. Its rate is 1.4 to 1.7 times Valkey's limit, which lay between 480 and 560.
**So the target of 1.5 is not shown.** The read thread takes about 1,050 ns and the other threads 130, where the bare sender needed 710 to 790.

On another such machine, [an earlier build](replica-choice.md#staying-with-a-replica) held 820 through a push at 1,070 ns, and Valkey held 550 without a reload at 1,410. That build still lent replies. Valkey was cheaper
there too, but these runs can't tell the machine from the later changes.

## With lending again

[Three later runs](../docs/performance.md#against-valkey) held 803, 850 and 801, where Valkey held up to 571. That is 1.4 to 1.6 times Valkey, so 1.5 is still not reached in every run.
At 849, a key cost 1,089 ns: 968 on the read thread, 32 in the compilers, 26 in the server's loop, 39 for the push and compaction, and 19 for the stream and calls. The bare sender takes 790 to 805.

The only profile with lent replies is of an overloaded trial, with a tenth stolen by the host. These are its shares of the read thread:

| Copying values | Loading ahead | Kernel TCP | Waking, copying and pinning in the kernel | Parsing and admission | Look-up | Netty and Tarn's network code | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 26% | 10% | 19% | 16% | 10% | 8% | 5% | 5% |

So of the 300 ns above the bare sender, 120 are the other threads, and the rest is about what parsing, admission and the look-up take. No method of those has over 3%. At the bare sender's cost, and 93% busy, a server would hold just twice Valkey's best.

A server's first trial is still its dearest. One at 80 to 90% of its peak doesn't ride out a host that steals a few percent, and Valkey doesn't either.
