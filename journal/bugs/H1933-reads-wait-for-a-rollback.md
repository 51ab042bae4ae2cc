# H1933: after a rollback, reads wait at replicas that can't get it

**Found by** a tester of 0.6.0. A region's nodes were cut off, a rollback followed, and reads with a timeout of 105 ms failed, though another region was 70 ms away.

**Cause.** After one `NO_VERSION`, a read waited 20 ms at each of the other two replicas at home, whatever their lag and its time. Reads of sessions had one such wait too.

**Fix.** `VersionRead.isBetterOffAbroad` skips both kinds of wait if a sound replica abroad is untried and in reach, and either the last refusal lagged by 2 s or the trip leaves
under 40 ms to spare. Ranks are unchanged, so such a read still makes three quick calls at home.

**Test.** `RightAnswersTest.aReadWaitsAtHomeForARollbackOnlyIfThatMayComeAndTheTripAbroadWouldStillFit`.

**Cost.** A read with a short timeout may go abroad where a brief wait would have done.

**Script.** `outages/reads_wait_for_a_rollback_that_cant_come.py` failed 546 of 1,687 reads before. The first run after the fix failed 426 of 1,644, at a load average of 240.
Those failures lasted until the end, when reads go straight abroad, so I put them down to the load. The second run failed none of 1,739.
The third failed 4 of 1,739, in one moment, which is within the script's 40. The control failed none.
