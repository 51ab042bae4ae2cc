# W81: tarn write misordered files named by a time with a fraction

**Found by** a tester, a model.

**How it showed.** `…200.98765.jsonl` went before `…200.123456.jsonl`, so a key ended with the older value.

**Cause.** The digits after the point counted as an integer. A whole second, which Java and Python print without a point, came last too.

**Fix.** After a date with its time, or a count since 1970 of 10 or 13 digits, they are a fraction, and none is 0.

**Options.** Every point as a decimal one would misorder the counters of rolled logs, such as `2027-01-06.10`. The first fix did so for a counter
after a whole time, as a tester, a model, showed. So digits count files if none has three, or they run on from 99 to 100.

**Cost.** None.

**Test.** `WholeInputTest.listsCodesAsTextAndNumbersByValue`, three of whose new cases failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
