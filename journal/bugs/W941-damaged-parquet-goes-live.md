# W941: two kinds of damaged Parquet went live, and intervals from parquet-java were refused

**Found by** a tester, a model, with files of Apache's `parquet-testing`, in release 0.4.0.

**How it showed.** A list column whose first repetition level is 1 lost its first item. A dictionary of fixed-length values with a length before each, as some releases of arrow-rs wrote, gave those lengths as values.
An `INTERVAL` column from parquet-java was refused as having only been null.

**Cause.** The library checks neither page, and reads the logical type `UNKNOWN`, which parquet-java gives an interval, as that of nulls.

**Fix.** `ColumnPages` refuses both pages. A fixed-length column of that logical type is an interval.

**Test.** Two cases of `ParquetWritersTest`, which failed before. Their files are PyArrow's with a few bytes changed, and not those writers' own.
