# W101: a restore gave a key with only additions its default's order

**Found by** a tester, a model.

**How it showed.** With `--order-by t` and a default of 0, a key had only had an `add`. After a restore from a `.backup`, a `set` with t = -5 was ignored.

**Cause.** Such a key has no order, but the backup kept it as a plain row, and a pushed row has the order that it shows.

**Fix.** It is kept as its additions.

**Cost.** Such a backup has more than rows, so it needs a dataset that has taken no streamed write, as one with an ordered `set` does.

**Test.** `RestoredRowsTest.aKeyWithOnlyAdditionsTakesNoOrderFromItsDefault`, which failed before.

## A float's rounding

The report also has a `float` that took 2^24 and 1, was restored, took -2^24, and read 0 where the original read 1.

**Cause.** The backup kept the float as it reads, and later additions were exact over that rounded row.

**Fix.** `KeptKeys` keeps a key with a float's sum as its pushed row and its exact totals. A backup of an earlier release has only the rounded value, and so does an export of rows.

**Tests.** `RestoredRowsTest.aSumKeepsWhatItsRoundingHides`, which failed before, and `AwkwardRestoresIT.aFloatsExactSumGoesOnAfterARestore` with the real commands.

**Cost.** A backup with a float's sum has more than plain rows. So `tarn push` of it needs the admin right, and marks a new dataset as streamed. Reads and writes are unchanged.
