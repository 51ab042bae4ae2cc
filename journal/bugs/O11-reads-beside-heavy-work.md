# O11: reads failed beside a rebuild, a shift of load or a slow region

**Found by** the project's own runs of load, and listed by a reviewer, a model: report review.md, B2, B3, B7 and D.

**Not reproduced,** and so not fixed. These were tried:

| Case | Run | Failed reads |
|---|---|---|
| A drained region, and one emptied server of four rebuilt in each region, under a stream of additions | Real processes, 120 MB, nine readers of 20 keys through the gateways | 0 of 24,331. Lag at most 2.5 s in the other regions |
| A region is killed, and its readers move | The same | 0 of 7,569 |
| It starts again, and its readers return at once | The same | 0 of 11,489, but for three on connections to the killed gateway |
| A rebuild while each job on a disk takes up to 200 ms | The simulation, six seeds | 0 of 2,546 |
| A region with up to 800 ms each way, whose stream lags by up to 8 s | The same | 0 of 3,689 |
| `slow-region --short` | Real processes, three runs | 0 of 12,843, 0 of 13,141 and 11 of 15,600 |

Those 11 began in the last second before the slow region was cut off, and ended as `SESSION_AHEAD`. That is the case of
[a session in a cut-off region](O18-admitted-limits.md). The 14 failures that the manual once counted for a slow region may have
been the same; their errors weren't kept.

**What this doesn't show.** The real run made a few hundred reads a second. The failures on record came at tens of thousands, on
machines with several times more work than cores, where `OVERLOADED` is the right answer. Only `rebuild-storm`, `shift-away`,
`shift-back` and `hot-prefix` on a quiet machine can tell whether any read fails with capacity to spare, and they were not run.

**Left as it is.** A client limits its reads for a whole dataset. So a hot prefix, or one caller's burst at a gateway, can get a
few other reads of that dataset refused. That was not tried here.

**Test.** None: nothing failed that a test could show.
