# W155: `tarn write` took a misspelt `--delete-if`

**Found by** the independent test that found W281, the same fault in a patch.

**Cause.** `RowWrites.deletes` treats a missing flag as false, because a JSON row may leave it out. Usually the real flag is then refused as an unknown field. If the
dataset stores that column, or `ingest --ignore-unknown` drops it, nothing was refused, and the row was written instead of deleted. Spark's sink had the same fault.

**Options.** Failing at the end if no row had the flag is too late for a pipe, and a topic has no end. It also refuses an hour's file that happens to delete nothing. Refusing names that
are close to a column's misses `deleted` for `gone`. Demanding the flag in every row breaks the usual JSON, where only deletes have it.

**Choice.** `FlagCheck` serves all four loaders. Input that declares its columns must have the flag. Otherwise the name counts as right once the dataset or a row has it. Until then a row that is true in
another column, which has held only truth values, stops the loader before that row is sent. Files are judged whole, and `ingest` first looks at the messages around. The flag now also matches in any letter case.

The other options that name columns were already safe. `--add` and `--append` must name fields of the dataset, and each row needs a value for `--at`, `--id`, `--latest-by` and `--order-by`.

**Tests.** `PatchesAndGroupsIT.aWriteWithAMisspeltFlag...` and `RowWritesTest.doubtsAnUnseenFlag...`.
