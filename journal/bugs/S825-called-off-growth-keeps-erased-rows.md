# S825: a growth that was called off left its partitions on the disks, and erased rows with them

**Found by** a tester, a model. No later erasure of that dataset was ever purged.

**Cause.** The sweeper deleted a replica only if its partition was placed on other servers, and those partitions had no placement any more.

**Fix.** It also deletes the partitions past the dataset's count. It starts only once the state is newer than the disk, so a state from before a growth deletes nothing.

**Cost.** None.

**Test.** `GrowthTest.oneThatIsCalledOffLeavesNoFiles`, which failed before the fix.
