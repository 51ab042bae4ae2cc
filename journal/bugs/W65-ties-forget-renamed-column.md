# W65: ties were not broken once their column was renamed

**Found by** a tester, a model. It came with the first fix of W60.

**How it showed.** The column that `tarn.ties` names was renamed with an alias. A late put then replaced any row from before.

**Cause.** The put's name for the column was looked up in the other row's schema, without aliases.

**Fix.** Each row's field is the counterpart of the named one.

**Cost.** None.

**Test.** `TiesTest.theSecondColumnIsFoundUnderAnEarlierName`, which fails without it. The script shows nothing.
