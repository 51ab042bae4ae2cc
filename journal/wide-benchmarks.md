# Benchmarks for wide reads, faults and a lost server

## The problem

The main job was tuned on six servers, values of 1 KB and no TLS. A real batch-get is 43 to 91 messages of 15 KB over TLS, and no benchmark
had that shape with a push, checked answers or stalls. The fault benchmark had once failed 254 reads with no fault, and could not say
whether the servers or its own generator were to blame. `lab/benchmarks.md` has the commands.

All figures are single runs on a quiet virtual machine of 32 AMD EPYC cores, with the read path of release 0.5.0. Runs A and B had different machines.

## The fan-out shapes

- They now have 33,000 keys in place of 100,000. A push then brings the server 25 MB/s, as the main job's does. The old size would have been 75 MB/s on one core.
- Valkey's reload wrote 100 keys in one command, which here is 1.5 MB and would hold its reads up. A command now has at most 100 KB.
- **Polling** needs no change in the client. A timer that is always due keeps a Netty loop from sleeping, for both stores alike, and only in that store's turn.
- **The link.** A local cluster listens only on loopback. So the whole benchmark runs in one new namespace, and only the readers' network threads enter a second, which has no loopback and routes 127.0.0.1 through a veth pair.
  Replication and the push stay on loopback. Valkey's protected mode refused those readers at first, and the run hung.

`peers --shape fan-out-1x15KB --quick`, run A, in 393 s:

| | Held | Failed | µs a key there | p99.9 at half of that |
|---|--:|--:|--:|--:|
| Tarn | 12,728 | 13,478 | 63 | 5.3 ms |
| Valkey | 13,303 | 14,071 | 62 | 1.3 ms |

The ratio is 0.96, and [our allocator settings handicapped Valkey](stalls.md#our-benchmark-had-handicapped-valkey) in it. In trials of 2 s without a push, Tarn held 15,400 and Valkey 17,000, but Valkey also collapsed in two trials at that rate. The search
takes longer than the five minutes that we wanted. The polling and link shapes have run only on four shared cores, to see that they work.
One ladder of the link's shape with `--one-region` had begun no trial after 130 s. The likely cause is that such a log has no optimising compiler, so that its three pushes over TLS are slow.

## Wide reads

The stand-ins answer from a file of real entries, so the client verifies checksums as it would. The floor needs OpenSSL 3.1 or later, since 3.0 has no vector AES.

| Run | Servers | C, µs a key | Java | Ratio | Calm p50; p99, ms | Stalled p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| A, reads at random moments | 150 | 20.0 | 25.5 | 1.28 | ; 9.6 | 12.2 |
| | 501 | 24.3 | 34.5 | 1.42 | ; 16.3 | 17.9 |
| | 1,500 | 25.8 | 34.0 | 1.32 | ; 18.9 | 24.5 |
| **B, evenly spaced** | 150 | 22.5 | 27.0 | 1.20 | 2.9; 4.5 | 9.2 |
| | 501 | 23.0 | 37.8 | 1.65 | 4.0; 6.7 | 11.6 |
| | 1,500 | 28.8 | 43.3 | 1.51 | 4.6; 8.3 | 13.2 |
| B, on four cores in all, 15 s | 501 | 26.1 | 35.1 | 1.35 | 3.7; 5.1 | 9.9 |
| B, `--threads 4`, 15 s | 501 | 22.3 | 39.2 | 1.76 | 2.7; 3.7 | 8.9 |

**Random arrivals were the wrong choice.** A read takes 3.5 ms of one thread, so at 100 a second the p99 was the client's own queue, with or without stalls.
Reads now fall due evenly, and are still timed from then.

**The floor is almost three times the prototype's 8.7 µs,** which was a closed loop on an Intel machine. We guessed that twelve stand-in cores made the replies travel far, but two gave the same.
Caches that go cold between reads are the next guess, and it is untested. The shared cost lowers the ratio, which was 2.1 in the prototype, and like runs gave 1.35 to 1.65. So judge a change
by several runs, and by the difference from C too. With one thread the calm median is already 4 ms on this machine, so the stalled p99 can't pass under 4 ms by hedging alone.

## After the new hedge and the cover

`clients wide --servers 501 --seconds 10`, on 32 cores. The new client has [the hedge](hedging.md), [the cover](replica-choice.md#a-cover-for-any-placement) and the lean TLS path, so the CPU figures show them together.
The old one ran alone. The three new variants ran side by side on eight cores each, which was a mistake: in two of three runs the host withheld about 100 CPU-seconds or more, and those runs say nothing of the tail.

| Client | Java over C, by run | Calm p99, ms | Stalled p99, ms |
|---|---|---|---|
| Before, on slices | 1.54, 1.39, 1.37 | 8.0, 10.3, 6.1 | 15.7, 14.5, 12.9 |
| New, on slices | 1.36, 1.35, 1.41 | 17.0, 15.6, **4.2** | 22.4, 16.4, **5.7** |
| New, scattered | 1.38, 1.40, 1.30 | 17.5, 17.4, **3.7** | 20.1, 16.8, **5.1** |
| That, with four threads | 1.89, 1.84, 1.62 | 42.0, 21.6, **4.5** | 21.3, 20.2, **5.2** |

In the one undisturbed run, stalls added 1.5 ms to the p99, where they had added 4 to 8. On five shared cores, one run each on slices gave 10.3 ms before and 6.6 after, the latter under a profiler.
**No gain in CPU over C is shown on slices.** Scattering saves a sixth of the calls, and C saves them too. Four threads cost a quarter more, and gain nothing in the tail.

What stands in the way of 4 ms is the calm median of 2.8 to 3.2, which is all CPU. One profile on slices, at 35 µs a key, gave these shares of the process:

| Sending, in the kernel | Receiving there | BoringSSL | Copying replies to the heap, and their checksums | Planning | Handing calls to their connections | The collector | The benchmark's driver and check |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 21% | 12% | 13% | 7% | 4% | 6% | 3% | 8% |

**The 6% for handing calls over is waiting for memory, and not for the hand-over.** [A trial](trials/outbox-on-its-thread.patch) made the outbox a plain queue of its own thread. Adding to it and taking from it
were 2.1% of the process before and 2.6% after, so it was dropped. Writing at once would also stop a busy client's gets from sharing a write. Looking up the address is 1.1%, and was left.

Of the process, the kernel has 37 to 42% and BoringSSL 16%, as C has them. The rest has no large part: the copy and its checksum 6%, planning 5%, Netty's wrapper of the engine 3 to 4%, the driver and waking the thread 5%,
and a dozen first touches of cold objects at about 1% each. The benchmark's ZGC heap gets no huge pages. One run under G1, whose heap does, took 22.1 µs a key where the runs around it took 24.5 to 27.7.

With [the earlier hedge of the last call](hedging.md#the-last-call-of-a-wide-read), `clients wide --servers 501 --seconds 12` ran three times in turn with commit 583942b1, alone on a quiet machine:

| Client | C, µs a key | Java in calm | Ratio | Java with stalls | Calm p99, ms | Stalled p99, ms |
|---|---|---|---|---|---|---|
| 583942b1 | 21.5, 23.9, 22.7 | 29.7, 34.4, 29.4 | 1.38, 1.44, 1.29 | 33.2, 28.7, 27.0 | 4.2, 6.5, 6.3 | 5.15, 4.64, 4.32 |
| New | 26.1, 21.7, 21.0 | 28.0, 25.4, 24.7 | 1.07, 1.17, 1.18 | 33.3, 28.9, 28.5 | 3.8, 4.2, 3.5 | 5.60, 4.08, 4.06 |

**The better ratio is not to be trusted.** No change was meant to save CPU, the calm phase lasts 4 s, and the longer phase with stalls costs as much as before, 1.28 to 1.36 times C. The stalled p99 still misses 4 ms.

## Faults

Rates, timeouts and limits are unchanged. The generator warms up at the test's rate, but meets no fault first, since the cost of a client's first closed connection is the product's.
Its threads start 50 ms before the first read is due. A second blackout runs at a quarter of the peak, which is what the target names.

`clients faults restarts overload blackout --regions 1 --clients 100`, run A, at 15,736 reads a second of a peak of 28,610:

| | p99, ms | Failed | Sent late | Quiet reader's p99 | Generator busy |
|---|--:|--:|--:|--:|--:|
| Calm | 0.9 | 0 | 4 | 0.8 | 13% |
| Calm, run B | 1.5 | 0 | 11 | 3.0 | 15% |
| More readers | 2.8 | 0 | 44 | 2.4 | 23% |
| Paused | 2.6 | 0 | 40 | 3.6 | 15% |
| Stalls of 8 ms; 40 ms | 2.7; 2.0 | 0 | 47; 1 | 2.3; 1.8 | 16% |
| **Killed** | **9.9** | **18** | 16 | **7.1** | 15% |
| Rebuilt | 2.0 | 0 | 43 | 2.1 | 15% |

No read failed in calm. The kill's slow reads are not the generator's: the quiet reader had them too, and 2,465 of them fell 2 to 3 s after the kill. That is
when the controller takes a server for down.

| Overload, of a peak of 31,472 | Answered | In the first half second | Quiet reader | Generator busy |
|---|--:|--:|---|--:|
| Three times | 101% | 92% | 33 of 6,087 failed | 53% |
| Ten times | 106% | 56% | p99 68 ms | 81% |

So in overloads the generator lacks its spare half on 32 cores, and says so. **The rolling restart and the blackout have no figure.** Both runs were ended by our own time limits
during the restart, after 330 and 170 s in all. A restarted server took about 33 s to be ready in the next benchmark, which would explain that.

## A lost server

The first version killed a server and searched. The controller rebuilt its replicas after 30 s, which the benchmark's own check caught. Now the server returns between trials, at 35 s each time.

Run B held 522,000 keys a second for each of 12 servers, with the servers 76% busy and the generator's 15 cores 82%. With one dead, 478,000 held for 2 s, and the full trials at 501,000 and 471,000 were void.
The search had not ended after 320 s. **That is no measure of the servers:** arithmetic gives 67%, and the generator limited both rates. A key costs the generator
about as much as it costs a server, so 12 servers need more than 32 cores, or a cheaper generator. Six servers should fit, and have not been tried.

## Not built

`bench bulk` has no figures yet for the stream at its real shape.
