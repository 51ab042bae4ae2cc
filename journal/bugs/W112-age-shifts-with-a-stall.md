# W112: a push as of an age lay seconds early if a log node stopped as it began

**Found by** a tester, a model, and by the checker.

**How it showed.** With one log node paused, the as-of time was 1.7 to 3.3 s before the call less the age. Additions of events in that span would count on top of a base that has them.

**Cause.** `Cut.logTimeAtCall` takes a heartbeat's stamp, less all the time until its answer. The leader stamps it at once, and the answer waits for the failover.

**Fix.** After a heartbeat that took over 500 ms it sends another, up to three in all. Each gives a time that is not late, so the latest counts.

If the third also takes over a second, which is as far as the controller looks for additions, a streamed dataset refuses the push. That was first declined, since it refuses every such push on a log that is merely slow. But a time or the rewind still works then.

**Cost.** Up to two more round trips on a slow log, and that refusal.

**Test.** `CutTest`, which fails with one try, and failed without the refusal.

**Rerun.** With each log node paused in turn, the tester's script gave 9 to 22 ms.
