# H55: projections and scores refused a renamed field's old name

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** After a rename, a running reader's `fields` and `score` got 400.

**Cause.** W39's fix covered only Redis's hash commands.

**Fix.** The views themselves find a field by its aliases, and answer under the name that was asked for.

**Cost.** None.

**Test.** `ViewTest.aRenamedFieldIsReadAndScoredUnderEachNameThatItHad`.

**Rerun.** Its script no longer shows it, in one run without its variants.
