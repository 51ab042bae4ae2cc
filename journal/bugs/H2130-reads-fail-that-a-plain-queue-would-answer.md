# H2130: reads fail that a plain queue would have answered (open)

**Found by** `PlainQueueTest`, which a model wrote. It is known only from the simulation, with real clients, lines and rests.

**How it shows.** Of 400 seeds, plain queues fail no read in 351. These are the seeds in which Tarn fails some, by how much of the timeout the plain queues' slowest read took.
Both rows have the new rests.

| The plain queues' slowest read | Under 25% | 25 to 50% | 50 to 80% | 80 to 100% | Failed reads in all |
|---|--:|--:|--:|--:|--:|
| Seeds | 177 | 55 | 66 | 53 | |
| The client of 0.6.0 | 12 | 17 | 33 | 36 | 90,291 |
| Now | 9 | 9 | 28 | 35 | 72,516 |

The nine of the first column all have a timeout of 10 s, and a plain wait of over 0.9 s.

**Causes.**

1. A read waits in its client for half of its timeout, and a server drops a get at four fifths. A plain queue uses all of it.
2. Reads wait by priority, and not in order. After a stall of 80 ms a plain queue delays none by more. Tarn's lowest priorities wait until the cutoff has gone, which took 800 ms in one trace.
3. Quick refusals begin 1.5 s into a surge, even if the timeout would outlast it.
4. A pile that is over a second old gives way to new reads. That keeps the promise of 2 s, and some of the pile then expires.

**What was tried** is in [capacity.md](../capacity.md#the-property). Only a floor under a waiting read's priority was kept. The other attempts cost goodput in deep overloads, or the 2 s.

**Tests.** `PlainQueueTest.noReadFailsWherePlainQueuesFailNone` is expected to fail. Its neighbour demands the property where the plain wait is within a quarter of the timeout and 0.75 s.
