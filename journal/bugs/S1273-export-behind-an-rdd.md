# S1273: Spark brought erased keys back from an export behind an RDD

**Found by** a reviewer of the manual, a model.

**Cause.** Only the plan's file relations were searched for exports.

**Fix.** The search follows an RDD's lineage to Spark's and Hadoop's file scans. After `checkpoint()` no lineage is left, and Spark reads files of its own. That is a rewritten export, which nothing tells from a job's rows.

**Cost.** The driver opens the start of those files too.

**Test.** `SparkExportsIT.aQueryAndACachedJobStopAtAKeyThatWasErasedSinceTheExport`.

The tests of the latest fix fail at `890358b6`, which lacks it.

A tester, a model, found that the first fix missed `wholeTextFiles` and `binaryFiles`. Their splits are now searched too, and the test has the former.
