# H81: half a surrogate pair in an id, or a removed --add column, stopped ingest at every start

**Found by** a tester, a model. Nothing was lost.

**Cause.** The id's length was taken by a call that throws another kind of exception. The columns of `--add` and `--append` were looked for in
the newest schema alone.

**Fix.** Such an id makes a bad message. Those columns are found in the newest schema that has them, as other streamed columns are, in any
spelling: otherwise an amount would be set and not added.

**Cost.** None.

**Test.** `ScreenTest.skipsAnIdWithHalfASurrogatePair` and `goesOnAddingToARemovedColumn`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
