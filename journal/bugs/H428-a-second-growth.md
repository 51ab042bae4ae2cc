# H428: a growth never ended once a kept push had been rewritten

**Cause.** The controller waited for the new partitions to report each version's push. After an earlier growth or a purge they hold, and report, its rewrite. No release had it.

The planner had the same fault, so no move of such a replica ever ended, and no server could be drained.

**Fix.** Both wait for the push that has the rows.

**Tests.** `GrowthTest.anotherCanFollowOnceThePushIsSplit` and `replicasStillMoveOnceThePushIsSplit`.
