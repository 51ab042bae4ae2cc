# W101: a restore gave a key with only additions its default's order

**Found by** a tester, a model.

**How it showed.** With `--order-by t` and a default of 0, a key had only had an `add`. After a restore from a `.backup`, a `set` with t = -5 was ignored.

**Cause.** Such a key has no order, but the backup kept it as a plain row, and a pushed row has the order that it shows.

**Fix.** It is kept as its additions.

**Cost.** Such a backup has more than rows, so it needs a dataset that has taken no streamed write, as one with an ordered `set` does.

**Test.** `RestoredRowsTest.aKeyWithOnlyAdditionsTakesNoOrderFromItsDefault`, which failed before.

## A float's rounding

The report also has a `float` that took 2^24 and 1, was restored, took -2^24, and read 0 where the original read 1. The backup keeps the float as it
reads, and later additions are exact over that pushed row. That is also what adding one by one gives, so it was left, and the manual says so. Keeping the totals
would take one more condition in `KeptKeys`, but no backup with a float's sum could then be pushed into a dataset that streams.

It is open, and `RestoredRowsTest.aSumKeepsWhatItsRoundingHides` is expected to fail. Kept totals would today make every backup with a float's sum need the admin right, and mark its new dataset as streamed.
