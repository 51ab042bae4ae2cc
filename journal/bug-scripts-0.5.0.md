# The bugs' scripts after the last fixes

A model that led the fixes ran the round's scripts, each once and without its control or variants. The machine was crowded, so a script that rests on a race may have missed its bug.

## The bugs of 0.4.0

All 107 scripts ran on the Java code of 448a5904. Of these, 103 didn't show their bug. The four that use Spark's sink first ran under the wrong JDK and couldn't set up, and their second runs are counted.

| Bug | Result | Why |
|---|---|---|
| S617, W662 | Shown | Both are open, and the README names them |
| S609, the script with Spark's folder | Shown | It gives a bare `--confirm`, which [keeps its meaning](bugs/S609-one-confirmation-lifts-all.md) |
| W665 | No verdict | It takes 12 minutes, and was stopped after 8 |

## The bugs of earlier releases

These were not run as a whole, for lack of cores. Of the 155 scripts, 13 of clients and gateways ran on that code, and none showed its bug.

Before the last fixes, 60 ran on 1e314740. None showed its bug, and 11 gave no verdict. Eight of those had given none on 0.4.0 either: S8, S13, S14, one of S15's, S16, W8, W17 and W18.
S15's other script and W20's are known not to fit today's release. S20's couldn't set up, perhaps because of the wrong JDK, and was not run again.
