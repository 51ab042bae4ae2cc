# W664: with one log node frozen, a put from before the as-of time hides the pushed row

**Found by** a tester, a model.

**Cause.** Each log node vouched only for its own stamps, and only since its start. If one was down or had restarted, a cut by time lay a whole second early.

**Fix.** Each node reports its present error, and the first three of each region record the worst of all unfenced nodes. Any one record then bounds the whole log, so the controller takes the best of those that answer.
The record is kept in `clock.gz`. Taking the answering nodes' own errors alone, as the report proposed, would hide later writes that the silent node had stamped with a slow clock.

**What remains.** A cut is still early by the error of reading clocks across regions, and by a tenth of the time from a node's last answer until it is fenced. Nothing bounds a silent node's clock more closely, and a later cut could hide a saved write.

**Cost.** In a healthy cluster a cut lies up to 25 ms earlier than before. With more than three log nodes in a region, up to nine nodes ask all others for their clocks four times a second. For times during the upgrade from 0.4.0, and before it, the cut is a second early.

**Test.** `OutagesIT.aCutByTimeIsNoEarlierForAFrozenLogNode` was an expected failure, and now also forbids a refusal. `ClockErrorsTest`.

**Open.** A put that was stamped within that error before the time may have been sent after it, by a true clock. Both cases leave the same log, so no cut is right in both. Hiding the put could lose a saved write, so it stays.

**An attempt that failed.** [A patch](../trials/W664-stop-at-a-close-put.patch) refused the push at such a put, as at an addition. [A script](../trials/bugs/W664-pushes-over-a-busy-stream.py) then made ten correct pushes as of whole seconds,
over about 1,000 puts a second that came in batches. The error was 50 ms, and three pushes were refused, in one run. A stream of 150,000 writes a second has thousands in any such span, so every nightly push would be.
There is no safe way on either. A cut is wrong for a lake, an earlier time leaves the same put on top, and a later one may hide writes that the batch lacks.

`OpenLoadsIT.aPutFromJustBeforeTheAsOfTimeHidesNoPushedRow` is expected to fail. It now demands that the push succeeds, so a failed command can't look like a fix.

## A limit

Keeping the put loses nothing, and gives what the same put a moment later would give. The expected failure is replaced by `DoubtfulCutsTest.aPutFromJustBeforeTheTimeLiesBelowTheCutUnlessItIsWithinTheClocksError`
and `theCutIsASecondEarlyWhereNoLogNodeCanSayMore`, which set the error and so need no race.
