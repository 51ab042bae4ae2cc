# O14: `slow-region` recovered late in one run of five

**Found by** the scenario itself. It failed again in one of three runs on a loaded machine, with its logs kept.

**How it showed.** Round trips to the region that led the quorum became 800 ms. The others must save as usual from 10 s on, and did so from 11 s on.

**Cause.** Two waits came on top of the 4 s that it takes to notice, resign and elect.

- The new leader was deposed 0.5 s after it began, and a second election cost 2 s. Kafka lets a leader that has resigned stand again after 0.75 to
  1.5 s. Its news of the resignation is slow too, so the others often elect only by their own timeouts, and its candidacy arrives just after that.
  The times fit that, but Kafka's log at that level doesn't name the candidate.
- A benched node was fenced only by its own next heartbeat. Over such a link that seldom arrives, so the new leader waited out a whole session of 3 s.

**Fix.** A voter that resigns stands for no election for 2.5 s more. The quorum's leader fences a benched node at once.

**Cost.** If only the voter that resigned can win, the quorum is without a leader for 2.5 s longer.

**Test.** `slow-region`, unchanged. It passed 7 of 7 short runs afterwards, on a machine loaded 2 to 7 times over. In the four that were
measured, the last write that took over 750 ms was sent 3.7 to 5.9 s after the fault; in the run that failed it was 10 s. So few runs don't prove a
rare failure gone, and no test shows either half of the fix alone.

## After a frozen region

**Reproduced** once, with 142 partitions and the recorder's full rate, on a machine with 17 times more work than cores. The cluster was overloaded
before the fault, and saved about 1,000 writes a second during it. From 19 s after the region's return it saved about 20 a second for 50 s, and it had not recovered after 3 minutes.

**One cause,** inferred from the nodes' logs. The two regions that had led everything answered probes late, so their link looked slow, while their links to the idle third did not.
That region became the hub 16 s after its return, and all leaders moved to a node that was still catching up. The collapse began in the next seconds.

**Fix.** A region is a hub only if the way through it is shorter than the slow link. A busy node delays both ways alike, so being busy makes no hub.

**Cost.** A link of 250 to 500 ms that no detour beats is left as it is.

**Test.** `SupervisorTest.twoBusyRegionsMakeNoHubOfTheThirdButASlowLinkDoes`, which failed before. The real run can't be repeated at will, so the fix is not shown to
prevent the collapse. At 15% of that rate, and without the fix, four frozen regions came back with no collapse: 80 of 104,365 writes had an unknown outcome.

**Left.** A log that is offered more than it can save has no way back but less load, and under such load a link can also look cut. The stall of five minutes was not reproduced.

**It recurs, more mildly.** `HeavyBugsIT.anOverloadedLogRecoversFromAFrozenRegion` freezes a region for 20 s under the recorder's full rate, on four cores, and is expected to fail. In one run, about 690 write calls that
should have been saved failed as the region came back, and the cluster took 77 s to recover. No saved write was lost, and no answer was wrong. One of that run's writes was refused before the fault.
