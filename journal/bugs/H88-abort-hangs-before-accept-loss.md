# H88: the abort that accept-loss asks for waited for accept-loss

**Found by** a tester, a model, just after the last fix of [W56](W56-session-after-a-loss.md), which refuses `accept-loss` during a canary.

**How it showed.** With halted replicas, `tarn abort` of the canary was recorded, but printed nothing and went on waiting.

**Cause.** It waits until the healthy regions serve the version that follows the canary. One whose replicas have halted counts as behind until the loss is accepted.

**Fix.** It doesn't wait while a loss is reported.

**Left.** It still waits for a healthy region in which no replica of a partition has started to serve, as after a restart while the stream is held. It can be interrupted.

**Cost.** Reads can then show the canary for a moment after the command has ended.

**Test.** `AdminTest.anAbortWaitsForARegionThatIsBehindUnlessItHasHaltedOverALoss`, which fails without the exception.
