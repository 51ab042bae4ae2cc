# S603: `write --add` dropped an amount if a row had a column's old and new names

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A file had `hits` and `views`, and each row filled one of them. The rows that filled the first added nothing.

**Cause.** `RowWrites.cells` put both under the dataset's spelling, so the later null replaced the amount.

**Fix.** A value wins over a null, equal values count once, and different values are refused. Appends, flags, times and ids read the same cells, in `write`, `ingest` and Spark.

**Cost.** A row with two different values for one column is now refused.

**Test.** `RowWritesTest.anAmountCountsOnceUnderEitherNameOfARenamedColumn`, which failed with the fix taken out.
