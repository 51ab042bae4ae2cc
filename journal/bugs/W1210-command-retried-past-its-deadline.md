# W1210: a gateway sent a command again after its caller had gone

**Found by** a tester, a model, by reading.

**How it showed.** It was not run on real processes. A rollback, activation or abort could reach a controller up to 30 s after its deadline.

**Cause.** The gateway looked at the deadline and the connection only as the request arrived.

**Fix.** Every change over HTTP asks before each attempt whether its caller still waits. If an attempt has gone out, the answer is `OUTCOME_UNKNOWN`.
A copy that a paused controller already holds can still be carried out. A rollback, or a change with `if_version` or a revision, is then refused if it would undo a newer one.

**Cost.** None.

**Test.** `AdminAnswersTest.aCommandIsNotSentAgainOnceItsCallerHasGone`.
