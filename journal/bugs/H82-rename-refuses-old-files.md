# H82: after a removal and a rename, an unchanged producer's files were refused

**Found by** a tester, a model. Nothing was lost.

**Cause.** The columns of CSV, Parquet and Avro got their newest names first, and no schema had those beside the removed one.

**Fix.** A file keeps its names if a schema has them all, and none has the newest. So no file that loaded before is read otherwise.

**Cost.** None.

**Test.** `WholeInputTest.aFileWithARemovedColumnKeepsTheOldNameOfARenamedOne`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
