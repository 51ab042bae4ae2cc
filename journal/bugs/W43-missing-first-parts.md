# W43: a folder that lacked its first parts went live

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** 300 of 1,000 keys were absent, with no warning.

**Cause.** A series without a total began at its lowest number.

**Fix.** One whose names are those of Hadoop, Spark, Dask or BigQuery begins at 0.

**Options.** Names such as `part-1` and `part-2` are often made by hand, and still begin anywhere.

**Cost.** Such a folder needs `--confirm`.

**Test.** `WholeInputTest.refusesAFolderThatLacksItsFirstParts`.

**Rerun.** Its script no longer shows it, in one run without its variants.
