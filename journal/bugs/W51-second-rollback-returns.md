# W51: after `rollback --to`, a plain rollback served the push that had just been rejected

**Found by** a tester, a model. It came with the fix of W41.

**How it showed.** After `--to 0`, or `--to` an older push that had once been rejected, the next rollback brought the bad push back.

**Cause.** A version that plain rollbacks wouldn't have reached got the one being left as its way back. That is right only when
going forward again.

**Fix.** Its way back is the first push that is older than itself, among the one being left and those that plain rollbacks would
have reached from there.

**Test.** `ReleasesTest.goingBackByNameLeavesNoWayToThePushThatItRejects`, which failed before. The end of
`aRejectedPushReturnsOnlyByName` had expected the wrong answer, and now expects the older push.

**Rerun.** Its script no longer shows it, in one run without its variants.
