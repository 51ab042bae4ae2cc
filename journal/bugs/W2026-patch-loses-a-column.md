# W2026: a patch lost a column that one old file of the full push had lacked

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** All its rows lacked the column, and an empty file had it.

**Cause.** Some files may lack such a column again, since `null-share` bounds how many rows do. Patches have no such check.

**Fix.** No file of a patch may lack a column that some of the full push's had.

**Test.** `AsOfIT.aColumnThatOneOldFileLacksIsStillChecked`.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
