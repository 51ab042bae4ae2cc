# W18: ingest counted a message twice after a column was added

**Found by** a tester, a model.

**How it showed.** One key read 2 for one addition, after a crash, a new `--at` column and a restart.

**Cause.** A write's id held its place in the row, and the new column put a set first. `--id` and Spark had the same mistake.

**Fix.** `WriteIds` names a write by its kind, for all three.

**Cost.** None.

**Test.** `RowWritesTest.aWriteKeepsItsIdWhenAColumnJoinsTheSchema`.

**Rerun.** Its script no longer shows it, in one run without its variants.
