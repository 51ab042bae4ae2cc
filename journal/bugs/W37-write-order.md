# W37: write saved part of a bad file, and hour=10 before hour=9

**Found by** a tester, a model: report loading.md.

**How it showed.** 4,000 of 5,000 rows were saved before a NaN order. A key ended with hour 9's value.

**Cause.** The first pass checked the order only for null. Names were sorted as text.

**Fix.** `RowWrites` computes each row's order. Numbers in names are sorted by value.

**Cost.** One more cell is encoded for each row of an ordered dataset.

**Test.** `RowWritesTest.refusesARowWhoseOrderIsNotANumber` and `WholeInputTest.listsAFoldersNumbersInTheirOrder`.

**Rerun.** Its script no longer shows it, in one run without its variants.
