# H1730: a read thread spun for seconds, waiting for the compiler

**Found** while timing [restarts under load](../start.md). In about one start of four, a one-core server answered nothing for 0.25 to 5 s, most often for 1.3 s. No safepoint or deoptimisation was logged.

**Wrong guesses.** A stalled generator; a lock that a spare thread held; the end of the rehearsal; a class whose loading threw much code away; the rests for the compiler.

**Cause.** A sampler showed the read thread at 100% in user mode, and the optimising compiler at nothing. `perf` put it in `SharedRuntime::handle_wrong_method` and `reresolve_call_site`, and one thread dump had two read threads at the same call.
So callers find a method's old code closed, look the method up, get the same code, and try again. That the compiler was stopped just there is inferred. In older JDKs' `nmethod.cpp` it patches the old entry first and changes the state later; JDK 25's own source was not read.
[JDK-8358821](https://github.com/openjdk/jdk/pull/25764) replaces that patching, so try again without the cure on a JDK that has it.
The compiler has the idle rank, with a weight of 3 against 1,024. After a slice of 3.5 ms it is next due in 1.2 s, unless the read thread sleeps, and that now never does.

| Option | Verdict |
|---|---|
| The compiler at nice 19 or 10 | Not built. By the same sum the stall would be 240 or 33 ms, and [reads would wait for it](../threads.md) at all times |
| Raise the compiler's rank for a moment | A process without rights can't |
| Safepoints at a fixed rate | Not built. They would stop a healthy server too |
| **A safepoint whenever the read thread has worked on after its alarm, and has read no get** | Chosen. All Java threads then sleep, so the compiler runs. `CoreAlarm` already noticed that silence, and now also watches a thread that isn't busy |

**Measured** with [a plain sender](../trials/DirectGets.java), at 5,000 gets of 3 keys a second, for the first 14 s of a server. `-XX:-Inline` makes the fault common, as more methods are replaced. Both builds ran side by side, and changed cores half-way.

| Eight starts each | Starts in which gets failed after the server was up | The gets that failed |
|---|--:|--:|
| Before | 8 | 31,077 |
| After | 1 | 2,373 |

Without that flag, at 4,000 gets of 100 keys, four starts each showed nothing: one on each side failed gets, while a build shared the cores of the fixed one's sender.

**Not all is cured.** That one start is unexplained. Safepoints also came in runs of up to 130 ms, so one doesn't always end a spin, or the thread was slow for another reason. A start forced 44 to 141 of them, most under 2 ms and the longest 10.
Their number in a warm server, and at an overload, was not counted. A spin that begins after 20 ms without a get is not noticed, nor is one of the stream's threads.

**The first rule was too eager.** It took 0.5 ms of work within 2 ms for a spin, and the figures above are its own. Where four servers share a core, an ordinary turn meets that, and a safepoint has to wait for idle-ranked threads behind the other servers' reads.
In the next full run of the tests, `FullOverloadIT`'s quiet dataset had a p99 of 909 ms, where 33 is on record. That this was the cause is reasoned, as no safepoints were logged. The rule is now 10 ms of the thread's own time.

**The 10 ms rule had a hole.** The watch ended as soon as the read thread used no CPU for 1.4 ms, which was meant to show that it was idle. But a spinning thread also loses the core to other threads,
and it reads no get that would set the alarm again. The watch now ends only if the thread is also in native code, as it is while it waits for its sockets.

The starts were repeated in two runs, each with two variants side by side. They count from 1.5 s after the first answer, for about 16 s, so their figures can't be compared with those above.

| | Starts | With failed gets | With a quarter second of almost no answers | The gets that failed |
|---|--:|--:|--:|--:|
| No safepoints | 8 | 8 | 5 | 74,208 |
| The 10 ms rule | 8 | 4 | 2 | 16,686 |
| The same, in the second run | 9 | 5 | 1 | 4,654 |
| **With the hole closed** | 9 | **2** | **0** | **2,619** |

The runs differ by more than the last two rows do, so the gain is likely and not proven. A start now forces 57 to 71 safepoints in place of 30 to 47, and the longest took 20 ms.
**One start still failed gets for 0.75 s.** Safepoints come in runs of three to seven, 14 ms apart, so one often doesn't end a spin. The compiler may be in native code, for which a safepoint doesn't wait.

`FullOverloadIT` then missed only its known demands on speed, in one run on five cores where it asks for eight. Its quiet dataset had a p99 of 52 ms in the overload, and 124 beside the hot prefix. The build before did not run on those cores.

**Tests.** `CoreAlarmTest` checks the rule, and can't make a JVM spin. Its case of a calm thread demanded that no alarm is set, and now that it is set at most 110 times a second and never rings.

It may explain the stalls of 148 and 795 ms in [threads.md](../threads.md), the rest of [H450](H450-one-read-thread-sets-the-limit.md), and the 0.4 s in which `bench clients kill` failed all of its 1,704 reads. None has been run since.
