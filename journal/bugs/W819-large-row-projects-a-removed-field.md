# W819: in a row of over 16 MiB, a field that was renamed and removed read as empty

**Found by** a tester, a model.

**Cause.** For a projection of such a row, `FieldChanges.only` blanks the fields that aren't wanted. It looked a wanted name up in the newest schema alone, while projections take the newest that has it.

**Fix.** Both use `Schemas.newestShowing`.

**Cost.** None. Only rows that are too large for a reply pass there.

**Test.** `GrownRowsTest.aLargeRowKeepsAFieldThatWasRenamedAndRemoved`, which failed before the fix.
