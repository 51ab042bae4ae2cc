# S1140: an interrupt still gave an early unknown outcome for a sequence, and for `allOf`

**Found by** a tester, a model, who tried to break the fix of [S953](S953-interrupted-put-lands-late.md).

**How it showed.** In both cases the write then undid a newer one, in 4 of 4 rounds.

**Cause.** `await` knew only the futures of plain writes.

**Fix.** A sequence's futures are now known too.

**Cost.** None beyond that of S953.

**What remains.** `await` can't see what a future that the caller has made depends on. Its message now says that the call goes on, but the code is still `OUTCOME_UNKNOWN`. A code of its own for an interrupted wait would cure that. It was not tried, since every caller that handles that code would have to be checked.

**Tests.** `WriteSequenceTest.anInterruptedCallerStillGetsTheOutcome`. `WriteStallTest.noUnknownOutcomeIsReportedWhileAWriteGoesOn` is the expected failure for what remains.
