# S38: an Avro export didn't name a delete's order under an addition

**Found by** a tester, a model: one that tested the operator's tools after this release's first fixes.

**How it showed.** A key was deleted at 50 and then added to. The export named no gap, and after its restore a put at 10 won.

**Cause.** S34's fix counted only keys that read as absent.

**Fix.** Any key counts whose value doesn't tell its order. A `.backup` keeps it (S15).

**Cost.** None.

**Test.** `RestoredRowsTest.aScanOfRowsCountsTheOrderOfADeleteThatAnAdditionHides`.

**Rerun.** Its script no longer shows it, in one run without its variants.
