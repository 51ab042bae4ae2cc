# W2090: an older patch stayed over a full push after the log's clock stepped back

**Found by** seed 3 of `UserSchedulesTest.everyAnswerIsTheOraclesThroughRepeatsAndRollbacksBeneathPatches`. The code was the same in 0.6.0.

**How it showed.** A patch and a later full push had the same cut, and the log's clock went back by 23 s between their starts. The patch's rows stayed over the push, though the one that began later counts as newer.

**Cause.** A cut's time is capped at the present, so that a clock that was ahead does no lasting harm. After a step back, the cap gave the same cut an earlier time, and between equal cuts the time decides.

**Fix.** The cap is the present or the latest time that one of the dataset's pushes already has, whichever is later. Patches and full pushes share that line in `Cuts.taken`.

**Tests.** `OverlappingPushesTest.aCutKeepsItsTimeWhenTheClockStepsBackBetweenTwoOfItsPushes` and the seed both failed before the fix.
