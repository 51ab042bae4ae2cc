# W664: with one log node frozen, a put from before the as-of time hides the pushed row

**Found by** a tester, a model.

**Cause.** Each log node vouched only for its own stamps, and only since its start. If one was down or had restarted, a cut by time lay a whole second early.

**Fix.** Each node reports its present error, and the first three of each region record the worst of all unfenced nodes. Any one record then bounds the whole log, so the controller takes the best of those that answer.
The record is kept in `clock.gz`. Taking the answering nodes' own errors alone, as the report proposed, would hide later writes that the silent node had stamped with a slow clock.

**What remains.** A cut is still early by the error of reading clocks across regions, and by a tenth of the time from a node's last answer until it is fenced. Nothing bounds a silent node's clock more closely, and a later cut could hide a saved write.

**Cost.** In a healthy cluster a cut lies up to 25 ms earlier than before. With more than three log nodes in a region, up to nine nodes ask all others for their clocks four times a second. For times during the upgrade from 0.4.0, and before it, the cut is a second early.

**Test.** `OutagesIT.aCutByTimeIsNoEarlierForAFrozenLogNode` was an expected failure, and now also forbids a refusal. `ClockErrorsTest`.

**Open.** A reviewer, a model, proposed to stop at a put within that error, as at an addition. That was not built. A stream of a hundred puts a second has one there for nearly any time, so every nightly push over it would be refused,
and event times, which spare additions that refusal, don't apply to puts. The put that stays is a saved write, whose effect the batch should have anyway. `OpenLoadsIT.aPutFromJustBeforeTheAsOfTimeHidesNoPushedRow` is expected to fail.
