# W73: named parts of a running, partitioned job went live

**Found by** a tester, a model, who attacked the fix of [W66](W66-named-parts-skip-checks.md).

**How it showed.** `tarn push d night/*/part-*` served 200 of 300 keys.

**Cause.** Markers were looked for only in the files' own folders, and such a job keeps them above.

**Fix.** The checks climb through `name=value` folders. That costs nothing.

**Test.** `UnfinishedFolderTest.partsOfPartitionsAreCheckedAsTheirJobsFolderIs`, which fails with the fix undone.

**Rerun.** Its script no longer shows it, in one run without its variants.
