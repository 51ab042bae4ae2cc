# S1273: Spark brought erased keys back from an export behind an RDD

**Found by** a reviewer of the manual, a model.

**Cause.** Only the plan's file relations were searched for exports.

**Fix.** The search follows an RDD's lineage to Spark's and Hadoop's file scans. After `checkpoint()` no lineage is left.

**Cost.** The driver opens the start of those files too.

**Test.** `SparkExportsIT.aQueryAndACachedJobStopAtAKeyThatWasErasedSinceTheExport`.

**Open.** An export behind a checkpoint still brings erased keys back, and `SparkExportsIT.aJobStopsAtAnErasedKeyOfAnExportBehindACheckpoint` is expected to fail.
`trials/S1273-unknown-lineage.patch` took such rows for any export's, and stopped that case. It was undone, because a tester's correct job was then refused for a key that an unrelated dataset had erased, which is usual where datasets share their keys.
Stopping only if the Spark application has read an export at all was not tried.

A tester, a model, found that the first fix missed `wholeTextFiles` and `binaryFiles`. Their splits are now searched too, and the test has the former.
