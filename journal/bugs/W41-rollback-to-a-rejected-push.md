# W41: a plain rollback served a rejected push

**Found by** a tester, a model: report ops-rollback-returns-rejected-push.md.

**How it showed.** Pushes A, B and C; two rollbacks; `rollback --to` C; and the next rollback served B.

**Cause.** A restored version kept the push that it had first replaced as its way back.

**Fix.** From control format 3 on, a version that plain rollbacks wouldn't have reached gets the one being left as its way back.
So that chain never holds a rejected push.

**Test.** `ReleasesTest.aRejectedPushReturnsOnlyByName`.
