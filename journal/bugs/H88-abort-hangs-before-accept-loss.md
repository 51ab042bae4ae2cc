# H88: the abort that accept-loss asks for waited for accept-loss

**Found by** a tester, a model, just after the last fix of [W56](W56-session-after-a-loss.md), which refuses `accept-loss` during a canary.

**How it showed.** With halted replicas, `tarn abort` of the canary was recorded, but printed nothing and went on waiting.

**Cause.** It waits until the healthy regions serve the version that follows the canary. One whose replicas have halted counts as behind until the loss is accepted.

**Fix.** It doesn't wait while a loss is reported.

**The rest.** It also waited for a region in which no replica of a partition had started to serve, and a group's abort waited in both cases. Both now wait only until the live servers have applied the abort, which is when they stop answering for the canary.

**Test.** `AdminTest.anAbortWaitsUntilARegionHasHeardOfItButNotUntilThatServes`. It replaces a test that expected the wait.
