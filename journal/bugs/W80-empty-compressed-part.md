# W80: a push went live without an emptied .deflate part

**Found by** a tester, a model.

**How it showed.** 100 of 400 keys were absent, and the push exited with 0.

**Cause.** Two lists of extensions differed. An empty file with one that the shorter lacked passed for empty text.

**Fix.** There is one list, in any letter case. That costs nothing.

**Test.** `UnfinishedFolderTest.refusesAnEmptyFileOfAFormatWithAHeader`, whose three new names failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
