# S1026: Spark went on after a loss that had taken its earlier batches

**Found by** the developers of release 0.4.0, whose manual admits it.

**How it showed.** After `accept-loss` the query ended well, and the rows of its earlier batches were missing.

**Cause.** Spark can't read a committed batch again, and the sink checked only the current one.

**Fix.** The checkpoint notes each loss that it has passed. At a new one the query stops, unless a restore has followed or `lost-batches` is confirmed.

**Cost.** It also stops if the loss took none of its rows, and once after the upgrade if the dataset had an earlier loss.

**Test.** `BatchNotesTest.aQueryStopsAfterEachLossThatMayHaveTakenAnEarlierBatch`, which needs the new method and so was not run before the fix, and `FeedModelIT`.
