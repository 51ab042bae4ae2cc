# H95: a log node lost all its leads because one partition lacked a second region

**Found by** CI: `SavingIT.oneRegionSavesNothingByItself` failed in two full runs, having passed in those before.

**How it showed.** A partition had two copies in sync in one region, as during a move, and its copy elsewhere was frozen. After 10 s its leader was fenced, and again
after each doubled wait. Its other partitions, which saved well, changed leader each time. The test met that only if Kafka's admin client first tried the frozen node, and so took that long.

**Cause.** Since [S6](S6-one-copy-saves.md) a leader saves by regions, but the supervisor still counted copies. So the leader reported that its records waited although enough
copies were in sync, which marks a whole node as stuck. By the same count, `Bench` could take out the only copy in sync in a second region, and `Stalls` overlooked a partition
whose copies in sync were all in one.

**Fix.** All three ask for a majority of the partition's regions, as well as for the copies (`Partition.Need`, `EmbeddedKafka.lead`). The test that failed is unchanged.

**Wrong guess.** That the machine's load had got the leader fenced. The nodes' logs of the failed run named the supervisor.

**Cost.** None measured. The regions are counted twice a second for each partition.

**Test.** `SavingIT.aLeaderIsNotDeposedOverAPartitionThatNoOtherCouldSave` and `StallsTest.copiesInOneRegionCountAsOne`. Both fail without the fix.
