# S822: after a merge, a push could empty a patched column unconfirmed

A tester, which was a model, found it on release 0.4.0.

**How it showed.** Patches brought a column, and the newest one only deleted a key. Once they were merged, a patch without that column went live.

**Cause.** The merge took the newest patch's list of lacked columns.

**Fix.** It lists only the columns that all merged patches lacked. `ColumnPaths` has the logic for both servers and pushers. Merges that 0.4.0 made keep their lists.

**Test.** `GuardsOverPatchesTest.mergedPatchesLackOnlyTheColumnsThatEachLacked`.

**Cost.** None.
