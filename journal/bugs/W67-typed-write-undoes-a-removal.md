# W67: a write of typed rows brought back a removed column

**Found by** a tester, a model.

**How it showed.** A column was removed and another added. One `tarn write` of a Parquet file with both made every key show the
removed column's old values again. The same row as JSON was refused.

**Cause.** No one schema held the input, so `evolve` added its unknown columns to the newest, the removed one too.

**Fix.** `evolve` refuses that, for every loader and client, as JSON is refused.

**Options.** Registering the wider schema and then a narrower one would show the column in between.

**Cost.** A writer of a removed column must drop it before it adds one, and `--confirm` no longer lets such a push through.

**Test.** `SchemaHistoryTest.anInputThatNeedsANewSchemaBringsBackNoRemovedField`, which fails without it. The script shows nothing.
