# W90: when the log's time steps forward, recent write ids are forgotten

**Found by** a tester, a model: report core4-clock-step-forgets-ids.md, in one run.

**How it showed.** Most regions' clocks were put forward by over 10 minutes, and the log followed 5 minutes later. Of 122 additions that were repeated
with their ids after 16 s, the 6 whose repeats came after that step counted twice.

**Cause.** An id's window goes by append times alone, so that all replicas agree. To them a step looks like a pause in the writes.

**It is open.**

| Option | Why not |
|---|---|
| The log catches up at one and a half times its speed | Tried. The window then still shrinks to under 7 minutes, and an hour takes two to make up, in which cuts by time are refused. Two cases of `TimekeepingTest` fail, as a suspended machine and a wrong guess need the step |
| Records carry the steps, and the window leaves them out | It would be exact. It needs a new stream format, a rule for replicas that begin at a trim mark, and cuts that keep the stream by it. Not built |
| The log refuses ids for 10 minutes after a step | That stops ingestion for as long, and each node steps by itself. Not built |

**Test.** `TimekeepingTest.clocksThatArePutForwardEndNoIdsWindowEarly` is expected to fail.
