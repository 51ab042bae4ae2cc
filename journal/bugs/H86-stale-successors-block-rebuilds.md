# H86: successors that waited for the log held up all other rebuilds

**Found by** a tester, a model. The fix of [S50](S50-replaced-witness.md) caused it.

**How it showed.** Some streams of one dataset were down, and a server died. Another dataset, which needs no log, was not repaired.

**Cause.** A new replica now joins only once it is fresh. Until then it kept its share of the budget for rebuilds, though it had copied all.

**Fix.** One that serves and has its bases no longer counts against that budget.

**Cost.** None.

**Test.** `PlannerTest.aCopyThatOnlyWaitsForTheLogHoldsUpNoOther`, which failed before.
