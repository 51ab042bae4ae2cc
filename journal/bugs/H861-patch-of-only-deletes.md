# H861: a patch of only deletes was refused in CSV and Parquet

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A file with only keys and the delete flag was refused for lacking a served column, though the manual says that such a row needs no more.

**Cause.** Declared columns were checked before any row was read. Only JSON had the exception for deletes.

**Fix.** With `--delete-if`, the columns are checked once the rows are read.

**Test.** `WayBackIT.aPatchOfOnlyDeletesNeedsNoOtherColumn`.

**Cost.** A patch with `--delete-if` that does lack a column is refused only after its input is read.
