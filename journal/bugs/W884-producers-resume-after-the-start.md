# W884: a growth was missed if producers resumed just after a new feed started

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** Two deleted keys were back.

**Cause.** The fix of W647 read each partition's latest messages only once.

**Fix.** `Partitioners` reads them anew in each batch that needs them, and adds what the feed reads itself.

**Cost.** Such reads recur while messages fit no usual partitioner and the last partition has not ruled those out, as when it is empty.

**Test.** `PartitionersTest.findsKeysThatMoveWhileTheirOldPartitionIsRead`.
