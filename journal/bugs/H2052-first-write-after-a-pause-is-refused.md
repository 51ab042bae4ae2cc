# H2052: a writer's first write after a long pause was refused

**Found by** a tester, a model, while trying to break the fix of [S1893](S1893-fast-clock-lets-an-unknown-write-land.md), which caused it. No release has it. The script is `journal/trials/bugs/H2052_first_write_after_a_pause_is_refused.py`.

**How it showed.** A gateway stood still for 70 s. Its next write got "It reached the log too late".

**Cause.** The writer's figure of the log's time had fallen behind by a fifth of the pause, which was more than the whole deadline.

**Fix.** If the figure is over 10 s old, writes wait up to 1.5 s for the next poll's reading. They do so once for each such figure, so an outage isn't made longer.

**Cost.** That wait.

**Test.** `WriterClockTest.afterAPauseWritesWaitAMomentForAReading`. The script no longer shows it, in one run.
