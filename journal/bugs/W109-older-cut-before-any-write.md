# W109: a dataset without streamed writes took a cut older than its version's

**Found by** a tester, a model, who tried to break the fix of H44.

**How it showed.** Monday's job took its cut and was slow, and Tuesday's was pushed first. Monday's push went through, and its rows
were served under Tuesday's as-of time. After a restore of plain puts and deletes, such a push undid saved writes.

**Cause.** H44's fix left out the comparison of offsets until the dataset takes a write, and the cut's time was raised to the
version's, so nothing was compared.

**Fix.** Such a dataset compares the offsets too. Only over a version as of a time, or a restored one, must the cut's time be older as well.

**Wrong guess.** The first fix asked for an older time over every version. A tester showed that a push without `--as-of` has no time of its own.

**Options.** Offsets alone would bring H44 back: a version as of a time, or a restored one, has the stream's ends for its cut, however
old its data is. The time alone would refuse a new cut after a version whose time lies ahead.

**Cost.** Before the first write, a cut that was raised to the ends of a version as of a time can't be used a second time.

**Test.** `DoubtfulCutsTest.anOlderCutIsRefusedBeforeAnyWriteToo` and `aRestoreRefusesOnlyACutFromBeforeItsExport`. Both failed before,
and `soIsOneFromBeforeAPushThatGaveNoTime` failed with the first fix.

**Rerun.** Its script no longer shows it, in one run of the first fix at d1e77f1e.
