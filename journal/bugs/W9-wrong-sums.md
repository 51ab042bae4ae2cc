# W9: additions gave sums that no order gives

**Found by** a tester, a model.

**How it showed.** An `int` that two writers of different schemas counted up and down read -853,516,353 for 0. A `long` of -9e18
with 9e18 added twice read 2.2e17, and 1e16 - 1e16 + 1 read 0.

**Cause.** A delta had one total for each schema. Each was rounded or stopped at the limit by itself, and only then added to the
row.

**Fix.** A column has one exact total (`Totals`). For whole numbers it also has the bounds that the result can reach: steps that
each stop at a limit compose to one addition and one clamp, so the result is that of applying them one by one. A float is the
exact sum with the row, rounded once. Deltas of 0.2.0 are folded again from the segments, and a checkpoint's totals are merged
when they are read.

**Options.** An exact integer sum with one clamp at the end is simpler, but then a counter that reads as the limit doesn't fall
when 1 is taken off. Looking the row up at each first addition needs the schema and the disk on the live path.

**Cost.** A total takes some bytes more, and is added in `BigDecimal`, which wasn't timed. Each server folds its deltas once more
at the upgrade. Until all have, replicas can differ in a float's last digits. A checkpoint of 0.2.0 keeps the rounding that it
has.

**Test.** Two cases in `MergedRowsTest`, and `MergeReplayTest`, which failed before the fix. The tester's scripts no longer show it.

**What 0.2.0 left.** A wrong sum or default in its checkpoint (also W10 and W21) can't be mended, because the writes beneath it are trimmed, and the checkpoint doesn't tell a wrong value from a right one. The next push replaces it.
