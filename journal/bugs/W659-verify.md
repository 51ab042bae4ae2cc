# W659: `verify` blamed sound replicas, and skipped new partitions

A tester, which was a model, found it on release 0.4.0.

**How it showed.** It named a difference while replicas moved to a checkpoint. For ten minutes after a growth it compared only the old partitions.

**Cause.** The digest summed stored bytes, which are compressed in one layer and not in another. The client went through the partitions that pushes write, and not those that are read.

**Fix.** From control format 5 on the digest sums values. A row that is too large for any reply counts by its key alone. The client compares the partitions that are read, and a canary too.

**Test.** `DigestTest` and `WayBackIT.verifyComparesTheNewPartitionsAsSoonAsTheyAreRead`.

**Cost.** `verify` unpacks compressed rows, and takes twice as long during a trial.
