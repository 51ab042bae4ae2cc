# W1770 and W1771: a version that came and went was never told

**Found by** a tester, a model, by reading the new change feed. No release had either.

**How it showed.** A consumer that had applied a patch's or a push's rows without saving its token kept them after the rollback (W1770). So did an embedded listener that read them during a call (W1771).

**Cause.** Only the rows at the two ends were compared, and those were the same.

**Fix.** `RowChanges.since` accounts for every number in between, and both use it. The comparison of two versions is now private.

**Tests.** `ChangesTest.anAnswerThatWasAppliedButNotSavedIsUndoneByARollback` and `aListenerIsToldOfAPatchThatCameAndWentDuringItsCall`. The simulated consumers also come back with a token that is older than their rows.
