# Reads near capacity

Release 0.6.0 failed reads at "55% of the peak" that 0.5.0 had answered. A study against a plain queue found that the benchmark's peak was more than the servers sustain, and proposed three cures.
This entry has what was built from that. The programs and the losing patches are in [trials/capacity](trials/capacity).

## The instrument

The old search kept its best two seconds. The benchmark now measures just before each fault.

| Option | Result |
|---|---|
| Pause the victim, and fill the two others | Not built. The crowd would meet a fault before its test, and the victim would be eased in during it |
| Gets straight to the two survivors, 32 waiting at each (`Survivors.java`) | **It flatters.** They took 56 and 65 µs a get, while the crowd's gets took 106 and 114 in the next seconds. So "82%" was an overload again. Why they are cheaper is not known; the crowd's generator shares the host's caches |
| **The crowd itself keeps 32 reads under way for each server** | Chosen. It measured 119 and 82 µs, before episodes at 139 and 115 |

The rate is the survivors' cores divided by their CPU time for a get, so shedding, hedges and rests can't lower it. These runs had three servers on one core of a busy machine, since six cores can't generate more. The real shape has not been run.

## Each cure alone, on real processes

`alone.sh` runs three one-core servers of the old commit, whose gets are paced to 400 µs so that a small generator can fill them. Each episode has 100 new clients, and old and new alternate. The machine was shared.

| Cure | Case | Old | With the cure alone |
|---|---|---|---|
| Rests | One server is paused, and the others at 82% are 1.5 times as slow for 2 s. Failed reads | 3,646; 2,437; 2,115 | 2,254; 1,804; 2,137 |
| A silent server | One is paused, and 30 ms of reads come at once. Failed reads | 38; 23; 31 | 5; 6; 18 |
| Quick refusals and the pile | Three times the capacity for 1 s, with the default timeout. Seconds from the end to the last read that failed | 5.1; 5.4; 5.1 | 0.9; 0.8; 0.8 |
| | The p99 from 2 s after the end, ms | 1,553; 1,446; 1,443 | 482; 50; 55 |
| | Failed reads in all | 10,273; 9,258; 8,112 | 11,208; 9,100; 8,301 |

The rests' gain is within the runs' spread, and one pair showed none. Answers were checked for their presence and length only.

## Rests

The prototype began the tenth and the third at a cutoff of one halving. The simulation showed that this still latches: reads that wait in clients keep the cutoff above the true excess, and answers stayed at 75% of the capacity.
So the third needs two halvings. A queue at the disk had counted as shedding, and now earns a tenth only from a thread that has time to spare. The rule moved to `core/protocol`, so that the clients' simulation runs it.

*Cost:* in a mild overload the compiler and spare work get a twentieth. How much more slowly cold code then warms was not measured.

## A silent server

The prototype wanted a neighbour's answer to a call from the second half of the silence. Beside queues of 30 ms that comes too late. Any call that was sent during the silence now counts.
With 100 simulated clients, a silent server and a stall of 30 ms, the old code failed 81 reads, the prototype 16, and this rule 1. A client that makes no other call meanwhile still has no evidence.

## Quick refusals and the pile

The prototype ended quick refusals once demand was within 1.2 times the best recent answer rate. It had two costs.

- **Nothing began them where nothing was answered.** A read that waits in vain for 1.5 s now does, and resets the best. They still end by demand.
- **Reads stayed slow,** since the pile flooded the servers whenever a cutoff fell. An eighth of the priority is no defence against a cutoff of zero. A read that is left over from a pile now goes only to servers without a queue, two for each answer.

The table has the seconds from a threefold overload's end to the last read that failed, at worst, and the worst p99 from 2 s after the end. `Recoveries.java` has 18 cells, and `Cells.java` repeats the worst on more seeds.

| Variant | Seconds | p99, ms | Also |
|---|--:|--:|---|
| 0.6.0 | 5.4 | 1,947 | |
| The prototype's end, and a start on a wait in vain | 3.1 | 1,947 | |
| A pile waits for servers without a queue | 2.2 | 1,776 | |
| That, paced by answers | 1.9 | 1,656 | |
| Every read gives way after 0.5 s | 1.1 | 229 | Batch jobs starve their own reads |
| Only a pile's do, after 0.5 s | 0.9 | 226 | A tenfold onset's second half second had 56% answered, where the test demands 60 |
| A pile gives way only once it has stopped growing | 5.5 | 5,000 | |
| A pile gives way after 1.5 s, in several forms | 1.9 to 3.6 | 1,099 | |
| **After 1 s, or 1.5 s while under a quarter is answered** | **1.5** | Under 1,000 in the test's 12 cases | Chosen |

I spent longest on when refusals end, and that was the wrong guess. Every rule had a seed over 2 s as long as other clients' piles held the cutoffs up.

One look within the best now suspends the refusals, and three end them. If any look above the best resumed them, one run in 40 had 2.0 s, so the answers must also be behind.
*Cost:* under a lasting 1.5-fold overload from another region, the answered reads' p99 is 2,240 ms, where it was about 200. More of a short overload's own reads can fail, since its pile gets only what is spare.

## A server that is being eased in

Clients spared it until its neighbours refused reads, and gets expire before that. It now shares the reads while all better replicas report queues and it doesn't. With two simulated neighbours at 106%, p99 fell from 64 to 13 ms.
If its code is five times as slow, the failed reads fell from 127 to none. This was not run on real processes.

## The property

Where a plain queue fails no read, Tarn should fail none. **That holds only with a margin:** see [H2130](bugs/H2130-reads-fail-that-a-plain-queue-would-answer.md).

| Option | Seeds that fail, of the 232 in which the plain wait is under half of the timeout | Verdict |
|---|--:|---|
| 0.6.0's client | 29 | |
| The three cures | 30 | They don't touch these cases |
| A waiting read gains a halving over its patience (`linear-ageing.patch`) | 19 | A lasting overload's goodput fell to 68%, and reads failed 2.9 s after a short one |
| Refuse quickly only once the pile is half a patience of work (`refuse-by-the-pile.patch`) | 28 | The p99 abroad reached the 3,000 ms that a test allows |
| **A waiting read's priority has a floor, which rises to one halving** | 18 | Chosen. A deep overload's cutoff is above it |

## Size

The client's `overload`, `route` and `read`, without `Prober` and `LargeReads`, with `Line` and the rests, went from 5,782 lines to 5,911, and from 131 named numbers to 132. The aim was fewer.
The study had found that pauses and guesses make no difference, but goodput on 30 servers fell with fewer guesses. Deleting the pauses was not tried.

## The overload tests

Both forms of `overload` demand 85% of the peak again. If that is missed, the peak is measured once more and the lower counts, since a shared core's speed can halve.
One run of each, on six cores, had 109% in the short form and 108% in the full one. Their window for failed reads still begins 5 s after the end, because their generator can run late. `ShortOverloadsTest` has the 2 s.
