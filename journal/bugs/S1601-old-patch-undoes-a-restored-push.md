# S1601: an old patch replaced the rows of a restored push that gave no time

**Found by** a tester, a model, in the [fix of S885](../fixed-as-of.md).

**Cause.** A full push without a time bounds patches by its start. Its export didn't carry that, so the bound ended with a restore.

**Fix.** An export states that start, and its push takes it over. JSON Lines, and an export of 0.5.0 that isn't known to be of a dated push, count as of their own push's start, as any undated rows do.
The first fix believed any as-of time in such an export. A tester, a model, showed that an undated push keeps its predecessor's.

**Test.** `RestoredPushTest.anExportOfAPushThatGaveNoTimeTakesNoOlderPatch`, and `AsOfIT.anOldPatchReplacesNoRowOfANewerFullPushThatGaveNoTime`.
