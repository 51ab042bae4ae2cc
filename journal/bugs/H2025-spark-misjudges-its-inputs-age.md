# H2025: Spark's `hidden-writes` refused two sound jobs

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** One read a fresh file in a subquery, and one joined rows from pandas with an old file.

**Cause.** `ReadFiles` didn't enter subqueries, and took all rows from the driver for constants.

**Fix.** It enters subqueries, which the check of erased exports needed too. Rows from the driver count as live. So an old file that is joined with a constant list passes, since nothing tells that list from live rows. The tester's script reports that third case still.

**Test.** `SparkWriteIT.refusesATimeThatIsLaterThanAllFilesThatTheJobReads`.
