# H1931: a disk that stutters is taken for an overload

**Found by** a tester of 0.6.0. Disks that stalled for 90 ms in every 150 kept up, but servers refused up to 12% of the reads.

**Cause.** The disk's `Line` weighs each sample of its pace by its length. So the gets that sat through a stall set the pace, and the line reckoned a load of over 200%.

**Fix.** A slow get weighs no more than it would have at the known pace (`Line.noteCalmShare`). Every 400 ms the pace is also capped by the rate at which gets really ended (`Line.noteEnd`).

A model of 3,000 reads a second showed nothing until it had a cache. The bug needs a stall that only just fills the 64 places, so that the stalled gets end behind an empty line.

| Refusals in the model | 3,000 a second, 75% cached | 4,000, 80% | 6,000, 85% | 6,000, 90% |
|---|--:|--:|--:|--:|
| Before | 9 | 302 | 1,556 | 75 |
| The weights alone | 0 | 0 | 0 | 70 |
| Both rules | 0 | 0 | 0 | 0 |

In the last column the stall comes in as a gap between two polls. Skipping such gaps was rejected, since wide reads have real ones. Weighing quick gets by their work was
rejected too, since hits in the cache would then hide an overload. Neither was run.

**Test.** `AsideReadsTest.aDiskThatStuttersButKeepsUpRefusesNothing`.

**Not done.** The network thread's line is unchanged. Repeated pauses of a process may mislead it likewise.

**Script.** `outages/stuttering_disk_is_taken_for_overload.py`, of about 48,000 reads a run:

- Before the fix, on a crowded machine, it refused 15 reads, and 64 timed out. That is below its threshold of 20 refusals.
- After the fix, and as crowded, it refused none, and 11 timed out.
- On a quieter machine, release 0.6.0 failed 2,529 reads, of which 2,492 were refused. The fix, run next, failed none, and its slowest read took 110 ms. The control was not rerun.
