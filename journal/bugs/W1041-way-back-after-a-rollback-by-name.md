# W1041: rollbacks lost their way, or reached a rejected or empty version

A model found it by reading the code, and a test then showed it.

**How it showed.** After `--to 0` and `--to 1`, a plain rollback emptied the dataset. After a rollback by name from a version with three or more patches, or to a push that was rejected before a group's creation, a plain rollback was refused though an older push was kept. By the code, a rejected push could also come back after `--to` with `--keep-patches` and two more rollbacks, or by `--keep-patches` once a loss had retired the previous push.

**Cause.** The way back was traced through versions that may be gone, or guessed from the order of the kept ones.

**Fix.** A patched or repeated version records which version its full push replaced. A rollback by name goes from push to push, compares places, and sets its target's way back before any patches are laid over it.

**Test.** `KeptVersionsTest.aRollbackByNameKeepsTheWayBackPastPatchesThatAreGone`, `soItDoesToAPushThatAGroupHasRenumbered`, `noPlainRollbackEmptiesADatasetThatWasEmptiedByNameBefore` and `noRollbackBeneathPatchesLeadsToARejectedPush`. The first three failed before, and the last was not run without the fix.

**Cost.** One field, from format 5 on.

**A change of behaviour.** Take a push A, a rejected push B, a patch on A, and then `--to` B. A plain rollback used to serve A without that patch, which nobody had rejected. It now serves what `--to` left.
The simulation's `UserVersions` had the old rule, and failed in seed 50 of `everyAnswerIsTheOracles`. It was changed to predict the new target, as exactly as before, and the manual now states the rule.
