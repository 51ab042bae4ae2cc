# H460: a rolling restart failed thousands of reads

**The problem.** `tarn bench clients restarts` at 55% of the peak failed 111, 1,890 and 0 reads. While one of its three servers restarts, the other two carry 82% of their peak.

**How it was known.** [A trial build](../trials/client-events.patch) counted every client's calls, cutoffs and suspicions by the tenth of a second, beside all JVMs' logs of pauses and deoptimisations.
Two runs shared a 32-core virtual machine whose host withheld 40 CPU-seconds, and failed about 3,700 and 7,598 reads. A third had the machine to itself, with nothing withheld, and failed none at a p99 of 4.4 ms.
So a disturbance is needed, and Tarn then made far too much of it.

Nearly all failures were `OVERLOADED`, in three bursts of 1 to 2 s. Two came as the last server left, or just before, and one as a new server joined. In each, a server's compiled `Admission.admit` or `Shedder.admit` was
thrown away, since its rehearsal had never refused a read. Cutoffs then reached 3.5 halvings, which is right for eleven times the capacity, though the load had not changed.

**The cause.** The first cutoff is set in one step, from how fast the queue grows. A server that is ten times as slow for 70 ms looks just like one with ten times the load. The cutoff then took most of a second to fall.
In the simulation, that slowdown alone fails 4,458 reads, where the real bursts had 3,193 to 4,388.

| Simulated: both remaining servers are slower by | Failed before | Onset waits while this interval has fewer gets than usual | **While the whole stretch of long queues has** |
|---|--:|--:|--:|
| 10 times for 70 ms | 4,458 | 2,316 | 197 |
| 5 times for 90 ms | 4,052 | 228 | 228 |
| 3 times for 150 ms | 2,444 | 430 | 430 |
| 10 times for 200 ms | 5,949 | 4,532 | 2,206 |
| 2 times for 2 s, a real overload | 8,125 | 8,125 | 8,125 |

The wait is at most 250 ms. A tenfold load has more gets than usual, so its first seconds are unchanged. An overload by fewer but far costlier reads is now noticed up to 250 ms later.
The reads that still fail have waited for three quarters of their 100 ms.

**The rehearsal** now ends each act with an overload, made by pausing before each get. The first attempt lasted 140 ms, and a real server's log showed that `Shedder.admit` was still thrown away:
the new rule had taken the rehearsal for a hiccup. It now lasts 350 ms, which no real server's log has checked.

## A wrong guess: crowding

The counts showed clients swinging together from one server to the other, so that was the first suspect. But in the simulation a server that stops for 100 ms fails only 4 reads. Crowding costs latency alone.
These are reads over 5 ms, of 100,000.

| After an answer, a server that was silent | Two servers; one stalls 8 ms each second | 40 ms every 2 s | Three servers; one stalls 8 ms in every 50 |
|---|--:|--:|--:|
| Is avoided until a probe clears it, as before | 1,242 | 3,796 | 1,004 |
| Is well if the silence was short | 492 | 6,115 | 4,269 |
| Is well if it was the first time | 492 | 6,760 | 1,020 |
| **Is avoided only if two better ones remain, or it has relapsed three times** | 496 | 3,615 | 1,004 |

[The others](../trials/crowding-after-a-hiccup.patch) are kept. The ramp and the early leaving had no part in the bursts.

**Tests.** `aBriefSlowdownOfTheTwoServersThatAreLeftIsNotTakenForAnOverload` and `afterAHiccupClientsDontAllCrowdOnTheOneOtherServer` in `ManyClientsTest`, and `RehearsalTest`. All failed before.

## On real processes

`tarn bench clients restarts --regions 1 --peak 22900` ran three at a time on a quiet 32-core virtual machine, with 10 cores each, in two rounds that mixed old and new.

| | Failed reads | Worst p99, ms |
|---|---|---|
| Before (45e3b38b) | 0, 45 and 544 | 8.3, 47 and 59 |
| After (e2cf5c13) | 0, 9 and 159 | 8.6, 23 and 45 |

The ranges overlap, so **no gain is shown there, and both targets are still missed**. The host withheld little CPU, and neither version had a burst of thousands. Of the 159, 101 ended with a server's refusal, and all came in
one second, about 8 s after a stop.

**Left.** A client's own compiled code is thrown away when its process first meets a closed connection or a refusal. A generator with one busy core then stood for 200 ms, and 76 reads timed out.

## A cold server got the lead

A build that counted each server's answers by the quarter second explained the bad second. The controller gave a restarted server its partitions' leads as soon as it served, about 7 s after the stop,
though it was still cold and rehearsing. For a second it and one other server then answered `BEHIND`, and sessions' reads all went to the third, which shed some.

A server now leads nothing while it reports that it is warming, if another replica can. A server that is about to stop reports that too, so it hands over its leads first.
`ControllerTest.aServerLeadsNothingWhileItWarmsUpOrIsAboutToStop` shows it. The cost is that the other servers read the log for those partitions for 10 to 20 s longer.

`tarn bench clients restarts --regions 1` at 3,300 reads a second, on seven cores of a busy machine, failed 55 reads before and none after. That is one run each, and earlier runs without the fix have also had none.
With three regions it failed 861 before, and was not run again.

## Reads went to the cold server

`ManyClientsTest.aQueueThatDrainsByItselfFailsNoRead` has two servers at 72% of their capacity be ten times as slow for 50 ms. It failed 148 reads, 88 with the servers' new queue, and 67 with [the new hedges](../hedging.md) too.
Once both servers were 20 ms behind, every client turned to the cold one, which could take a fourteenth of the load.

A read now waits out a stall of up to about 50 ms before it tries a warming server. With 40 ms one read still failed, and 50 to 60 failed none. With 80 ms, or never, the longer slowdown of the test before it
failed 1,300, since the cold server's help keeps that one from becoming an overload. So the range is narrow, and was found on these two tests.

A client now also [practises faults](../client-practice.md).
