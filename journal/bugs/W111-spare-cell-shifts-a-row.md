# W111: a CSV row with one cell too many went live in the wrong columns

**Found by** a tester, a model.

**How it showed.** Under `id,amount,coupon`, the row `b,1,250,` read as amount 1 and coupon 250, with no warning. All other rows had three cells.

**Cause.** Empty cells past the header's were forgiven row by row, for programs that end each row with a delimiter.

**Fix.** A file is refused, with both lines' numbers, once it has shown a row with such cells and a row without.

**Limits.** If the very first row is the shifted one, `tarn write` may have saved it before it reads the second. A push saves nothing.

**Cost.** A file in which only some rows end in a spare delimiter is refused.

**Test.** `TextInputTest.namesTheLineAndTheCause`, which fails without the fix.

**Rerun.** Its script no longer shows it.
