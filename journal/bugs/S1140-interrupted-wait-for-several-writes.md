# S1140: an interrupt still gave an early unknown outcome for a sequence, and for `allOf`

**Found by** a tester, a model, who tried to break the fix of [S953](S953-interrupted-put-lands-late.md).

**How it showed.** In both cases the write then undid a newer one, in 4 of 4 rounds.

**Cause.** `await` knew only the futures of plain writes.

**Fix.** A sequence's futures are now known too. `await` can't see what a future that the caller has made depends on, so an interrupt there gives the new code `INTERRUPTED`, which is no outcome.

**Cost.** A program that took `OUTCOME_UNKNOWN` for an interrupt must know the new code.

**Tests.** `WriteSequenceTest.anInterruptedCallerStillGetsTheOutcome`, and `WriteStallTest.noUnknownOutcomeIsReportedWhileAWriteGoesOn`, which was an expected failure.
