# S1273: Spark brought erased keys back from an export behind an RDD

**Found by** a reviewer of the manual, a model.

**Cause.** Only the plan's file relations were searched for exports.

**Fix.** The search follows an RDD's lineage to Spark's and Hadoop's file scans. After `checkpoint()` no lineage is left, and a cached file may be gone or closed to the driver. Such rows count as an export that names no dataset, so the job stops if it writes a key of any ledger.

**Cost.** The driver opens the start of those files too. A job with a checkpoint takes one more pass over its rows if any dataset with such keys has erasures, and may need `tarn erase --leave` once for an unrelated ledger.

**Test.** `SparkExportsIT.aQueryAndACachedJobStopAtAKeyThatWasErasedSinceTheExport`.

It was seen to fail for a checkpoint without the last fix.

A tester, a model, found that the first fix missed `wholeTextFiles` and `binaryFiles`. Their splits are now searched too, and the test has the former.
