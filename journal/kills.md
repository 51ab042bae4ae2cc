# Why reads failed when a server died

## The problem

`tarn bench clients kill --regions 1 --peak 28000` failed 40, 0 and 6,400 reads in three runs on a quiet machine of 32 cores, at commit e92f039a or just before. An earlier run had failed 1,704.
That peak is the saturated rate, so the two survivors have 18% to spare. [It was known](hedging.md#kills) that the slow reads waited in their queues, but not why those didn't drain.

## The instrument

[A patch](trials/kills/timeline.patch) prints for each 100 ms the reads, the repeated calls, and each server's answers, longest wait and cutoff. Beside it went each thread's time from `schedstat`, and the JVMs' logs of safepoints and deoptimisations.

The work had eight cores. There the generator fills up before the servers do, so the patch lets each key cost a server 700 ns more. A server then answers about 6,600 reads a second at most, which makes a peak of 19,800.
**Those runs are a model, and not the benchmark.** They had no ahead-of-time cache, and their generator had four cores, which marks every kill as doubtful.

Rules were compared in [a simulation with nanoseconds](trials/kills/simulation.patch), where 100 clients send 15,400 reads a second to servers that can each answer 8,800.

## What happens

This run of the model failed 3,264 reads. Each survivor is offered 545 reads in 100 ms.

| Seconds after the kill | Repeated calls | A survivor's answers in 100 ms | Its longest wait, ms | Its read thread, % | |
|---|--:|--:|--:|--:|---|
| 0 to 0.3 | 460 | 380 to 620 | 17 to 45 | 73 to 95 | The dead server's sockets close after 25 ms. Its reads and the generator's late ones make a backlog, and hedges add to it |
| 0.3 to 0.8 | 0 | 520 to 620 | 39 to 56 | 83 to 99 | The backlog stays |
| 0.8 to 1.1 | 34 | 480 to 590 | 52 to 61 | 80 to 87 | The thread rests for a tenth. A cutoff is set, and reads fail |
| 1.1 to 2.3 | 143 | 370 to 600 | 20 to 90 | about 68 | It rests for a third, for the compiler. A quarter of all reads fail |

So three of Tarn's own rules turned a hiccup into an overload.

1. **The server rested because it had a backlog.** `Rests` took waits of 5 ms for an overload. A tenth is most of what a survivor has to spare, so the backlog stayed, and that earned the compiler a third.
2. **Hedges went from one queue to the other.** A kill needs about 100 repeated calls, and got 460 to 500. The excess costs each survivor about as much as a pause of 30 ms.
3. **A server with a long queue looked better than one with a short queue.** Clients stop steering by waits once there is a cutoff, but the test for that also held at any wait over 10 ms. In another run one survivor had waits of 30 to 45 ms while its neighbour had 1 to 5.

The timelines show the rests by their times and sizes. They were not logged themselves.

## Wrong guesses

- **That the survivors' own reaction is costly.** Their loop takes 5 to 9 ms in the first 100, where it usually takes 1 to 6. Of four runs, one logged no deoptimisation on them. In the others the first came after 0.3 to 1 s, and none was of the look-up.
- **That deoptimisation doesn't matter at all.** The generator logs 30 to 60 traps in the first quarter second, in spite of [the practice](client-practice.md). A profile gave its 100 clients 310 ms more in the first 400, a third of it in the interpreter, and the compilers about 250.
  One client would not notice its 3 ms. A hundred on four cores do: with servers at full speed they failed 0, 16 and 407 reads at 11,000, 13,200 and 16,500 a second, while the survivors' read threads were at most 80% busy. That was left as it is.
- **That reported waits should weigh heavily.** See the second table.

## What each change gains

Cells are reads over 5 ms, of 45,000, as the mean of two or three seeds. After a slash come those that failed. In the first three columns one server is dead.

| | 30 ms of reads come at once | A survivor pauses for 8 ms each second | One is half as fast for 300 ms | Three; one stalls 8 ms in 50 | 40 in 50 |
|---|--:|--:|--:|--:|--:|
| Before | 4,796 | 3,655 | 10,706 / 197 | **3** | 2,512 |
| No hedges | 3,147 | 314 | 8,816 / 8 | 329 | 1,645 |
| Steering by waits until there is a cutoff, alone | 3,659 | 2,184 | 8,925 / 3 | 6 | 231 |
| A hedge waits for 16 times the region's mean reported wait, alone | 4,890 | 680 | 9,659 / 25 | 94 | **5,044** |
| **Both, as kept** | 3,449 | 712 | 8,502 | 94 | 682 |
| Both, with 8 times | 4,103 | 2,117 | | 18 | 546 |
| Both, with 32 times | 3,285 | 322 | | 237 | 762 |
| Both, but 32 times the mean wait of the server that would get the hedge | 3,215 | 309 | 8,456 | 241 | 735 |

The rows that lost also differ a little in how the mean is smoothed and capped, and weigh waits as the second row of the next table does.
The later hedge has a price: where two other servers have room, 0.2% of reads now sit out a stall. The last row lost by reasoning. A wide read hears from each server seldom, so one stall would bar it from hedges for most of a second.
The first column is near its floor, since a backlog of 26 ms takes 210 to drain. Answering the newest get first would keep most reads quick, and fail the old ones. It was not built.

Steering by waits first failed `OverloadTest.aBriefExcessThatFitsInShortTimeoutsLosesNothing`. A busy client knows its own calls in flight, and a dice throw that made a server four times as costly overruled them. All rows here have the later hedge.

| A server that is put off for its waits | Of 12 variants of that test, those in which reads failed | One of three stalls 40 ms in 50 |
|---|--:|--:|
| Costs four times as much, but not with waits over 10 ms (before) | 1 | 5,044 |
| Costs four times as much | 5 | 681 |
| No server is put off | 0 | 1,386 |
| Counts as 8 calls in flight | 5 | 681 |
| As 4 | 2 | 678 |
| **As 2** | 0 | 682 |

**Rests** now follow the cutoff, and one threshold went. A thread that sheds nothing gives a twentieth after 2 s, as a full one did before. The simulation has no rests, so **their change was not measured alone.**

## On real processes

These four runs of the model came in turn, at a peak of 19,800. A third pair did not fit in the time.

| | Failed reads | p99, ms | Repeats a read | Reads over 5 ms in the worst four seconds |
|---|--:|--:|--:|--:|
| Before | 3 and 3,264 | 46, and over 1% failed | 0.008 | 13,400 and 28,800 |
| After | 0 and 0 | 12 and 33 | 0.002 to 0.003 | 2,900 and 8,200 |

At 21,500, which is more than the model's peak, one run before failed no read, with a p99 of 40 ms. One run with a first form of the changes failed 71, in the generator's first 200 ms, with 34 ms.

**The target of 5 ms is still missed in the model.** The generator's late reads begin it, and a young collection of 12 to 17 ms on a survivor makes about 1,100 reads slow, which is all that a window allows.

## A rolling restart

One run of `tarn bench clients restarts --regions 1 --peak 26000` at e92f039a, with the caches and without the model's extra cost, **failed no read of 1.29 million, and its worst p99 was 3.6 ms.** It took 85 s.
It had eight cores, and is marked doubtful. The calm window before it had 11 ms, probably since other work used the generator's cores.
The survivors' read threads were only about 60% busy, so this machine's peak is higher than 26,000. It was not searched for, and the run was not repeated with the changes.

## Left

- Once a cutoff is set the rests still begin, and can keep it set. In the failing run a survivor's core was at times a fifth idle while it shed reads, as a rest is decided for 250 ms.
- A change of the control state lines up all clients' long polls. Twice a second they then take 5 to 9 ms of a server's core together, and the waits of a survivor rise to 5 ms or more. Spreading them was not tried.
- The wide reads' benchmark and the main job were not run with these changes. By reasoning the hedge rule leaves both alone: the stand-ins report no waits, and near the main job's peak a hedge already came after 5 ms.
