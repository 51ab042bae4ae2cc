# W41: a plain rollback served a rejected push

**Found by** a tester, a model.

**How it showed.** Pushes A, B and C; two rollbacks; `rollback --to` C; and the next rollback served B.

**Cause.** A restored version kept the push that it had first replaced as its way back.

**Fix.** From control format 3 on, a version that is restored by name gets a new way back: the first older push among the one
being left and those that plain rollbacks would have reached from it.

A first fix caused [W51](W51-second-rollback-returns.md).

**Test.** `ReleasesTest.aRejectedPushReturnsOnlyByName`.

**Rerun.** Both testers' scripts passed on the first fix, at 0a32bc90, in one run each. Neither tries W51's steps.
