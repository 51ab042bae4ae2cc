# S424: an export that ran while a growth ended lacked rows, and succeeded

**Cause.** `Admin.scan` took the whole dataset from the newest state, for its placement. So the export asked for each of its old partitions with the new number of partitions, and got half of its keys. No release had it.

**Fix.** The scan keeps its caller's spec, so a replica gives all of those keys or refuses. The export then starts over, as it does for a retired version.
No growth ends while a push runs, `verify` keeps one state, and parts with different numbers of partitions were already refused.

**Test.** `GrowthTest.aScanOfAPartitionFromBeforeItGivesNoPartOfItsRows`.
