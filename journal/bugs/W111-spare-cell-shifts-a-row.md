# W111: a CSV row with one cell too many went live in the wrong columns

**Found by** a tester, a model.

**How it showed.** Under `id,amount,coupon`, the row `b,1,250,` read as amount 1 and coupon 250, with no warning. All other rows had three cells.

**Cause.** Empty cells past the header's were forgiven row by row, for programs that end each row with a delimiter.

**Fix.** A file is refused, with both lines' numbers, once two rows differ in how many such cells they have. The first fix only compared some with none, and a tester, a model,
shifted a row in a file whose rows all end in a delimiter.

From a pipe, `tarn write` still saved a shifted first row before it read the second. A first row with spare cells now waits for the second, and other rows don't
(`JoinedFilesTest.handsOnNoFirstRowOfAPipeThatTheSecondShowsToBeShifted`, which failed before).

**Limits.** A pipe whose first two rows are shifted alike looks sound until the third. A file whose rows are all shifted alike, as one of one row may be, is also a sound one.

**Cost.** A file in which only some rows end in a spare delimiter is refused.

**Test.** `TextInputTest.namesTheLineAndTheCause`, which fails without the fix.

**Rerun.** Its script no longer shows it.
