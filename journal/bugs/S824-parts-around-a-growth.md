# S824: parts that were made before and after a growth could not be restored

A tester (a model) found it, with a script on real processes. Both exports exited with 0, and every command refused the pair.

**Cause.** Joining the parts, and taking the feeds back, both demanded one number of partitions.

**Fix.** The earlier part's ends are widened to the later count, and the feeds need marks only for each partition of the stream.

**Test.** `ExportsIT.partsFromBeforeAndAfterAGrowthAreOneBackup`.

**Cost.** None.
