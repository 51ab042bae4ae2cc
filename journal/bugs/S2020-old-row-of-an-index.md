# S2020: with `REPLICA IDENTITY USING INDEX`, an update still erased a vector

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** An update of an indexed column had an old row, and its null was saved.

**Cause.** Such an old row names all columns, with nulls outside the index, and so passed for a full one.

**Fix.** An old row is proven full only by a value in a column that may be null, since an identity's index has none. Otherwise a null of a large type in both rows stops the feed, unless `full-identity` is confirmed.

**Cost.** A table with a full identity and null lists may need that standing confirmation.

**Test.** `DebeziumIT.soDoesAnOldRowThatHasOnlyTheColumnsOfAnIndex` and `aNullVectorNeedsNoConfirmationWhereTheOldRowIsPlainlyFull`.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
