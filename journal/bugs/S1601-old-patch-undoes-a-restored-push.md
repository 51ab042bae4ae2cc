# S1601: an old patch replaced the rows of a restored push that gave no time

**Found by** a tester, a model, in the [fix of S885](../fixed-as-of.md).

**Cause.** A full push without a time bounds patches by its start. Its export didn't carry that, so the bound ended with a restore.

**Fix.** An export states that start, and its push takes it over. An export that states no time at all counts as of its own push's start, as any undated rows do.

**Test.** `RestoredPushTest.anExportOfAPushThatGaveNoTimeTakesNoOlderPatch`, and `AsOfIT.anOldPatchReplacesNoRowOfANewerFullPushThatGaveNoTime`.
