# H428: a growth never ended once a kept push had been rewritten

**Cause.** The controller waited for the new partitions to report each version's push. After an earlier growth or a purge they hold, and report, its rewrite. No release had it.

**Fix.** It waits for the push that has the rows.

**Test.** `GrowthTest.anotherCanFollowOnceThePushIsSplit`.
