# S614: Spark's sink lost and doubled rows when an executor died behind a random shuffle

**Found.** A testing model found it in release 0.4.0, with `lost_executor_miscounts_a_batch.py`. Of 20,000 keys, about 2,100 were absent and as many read 2.

**Cause.** Spark computed the lost shuffle output again with other salts. Only pushes watched for that.

**Fix.** `StoredBatch.write` watches with `StageRetries`. After a retry it discards all of the batch's shuffles, since a later one may already mix both computations, and stores the batch anew. An adaptive plan was fitted to the first output, so there the query fails before it sends anything.

**Test.** `SparkStreamIT.aRandomShuffleThatLosesItsOutputLosesNoRow`.

**Cost.** A lost executor repeats the whole batch, or fails a query with an adaptive plan, unless Spark's own checksums are on.
