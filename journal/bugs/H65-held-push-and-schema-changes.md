# H65: a removal aborts a held push needlessly, and an aborted push forbids a rename

**Found by** a tester, a model: report break2-clients-held-push-and-schema-changes.md. Nothing is lost.

**How it showed.** A held push with a new column was aborted by the removal of a column that its rows lack. After an aborted push
had brought a column `b`, the field `a` could never be renamed to `b`.

**Cause.** `Schemas.join` checks the push's whole schema for removed columns, and that has all of the dataset's. The rules for
renames also cover unshown schemas, since a writer of an earlier release may have stored values under them.

**Open.** No fix has been tried. `join` could leave out the manifest's lacked columns.

**Test.** `PushSchemasTest.aPushOutlastsTheRemovalOfAColumnThatItsRowsLack` is expected to fail. The rename has none.
