# H2190: a short job's reads fail beside idle servers

**Found by** a tester, which is a model, in the change that paces piles. No release had it.

**How it showed.** A job asked for 2,700 reads in 0.9 s with the default timeout, under a quota of 600 a second. Nothing else read. The script is [piles.py](../trials/crowd/piles.py), and all clients read from the same servers in turn, on crowded cores.

| Client | Reads that failed as `OVERLOADED`, in each run |
|---|---|
| 0.6.0's | None in seven runs |
| With the pacing | 296, 67, 204, 212, and none in three runs |
| With the fix | None in four runs |

**Cause.** A pile goes only to servers that aren't believed to be busy. That belief lasts 1.6 s, and only a reply ends it sooner. A client without new reads therefore sent nothing for 1.6 s after each cutoff.

**Fix.** After each half second without a new read, one read of the pile may go anyway, and its reply brings the news. That costs servers two reads a second for each such client. A client with new reads behaves as before.

**Test.** `PatientJobsTest`. Without the fix, five seeds of its three cases had 58, 345 and 249 failed reads, and with it none.

**What is left.** A pile still drains more slowly than in 0.6.0. In the simulation, a surge before servers that take 20 ms for a get ended after 4.3 to 6.3 s in 0.6.0, 7.8 to 10.6 s with the pacing, and 7.4 to 9.3 s now.
Also, a fivefold surge of only 0.95 s can touch three half seconds, and most of its reads are then refused after 1.3 s, whatever their timeout. 0.6.0 does that too. Both belong to [H2130](H2130-reads-fail-that-a-plain-queue-would-answer.md).
