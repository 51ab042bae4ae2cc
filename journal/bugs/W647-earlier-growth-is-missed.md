# W647: a new feed of a topic that once grew brought deleted keys back

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Of 400,000 keys, 10 changed after a growth, and 2 deleted ones had their old rows.

**Cause.** Only a sample of keys was watched, and only within one process.

**Fix.** `Partitioners` compares each message's partition with where Kafka's Java client and librdkafka put its key now. The last partition's latest messages show which rule the producers follow. If they are too few to prove it, the key is looked up among the latest messages of its new partition.

**Limits.** Under another partitioner there is still only the sample, and messages without a Kafka key are not watched. To be exact there, a new group would have to read the whole topic first and hold all its keys. That was not built, and `aGrowthUnderAProducersOwnRuleIsFound` is expected to fail.

**Cost.** Up to two more hashes of each key. If no usual rule explains the messages, each process reads the last 500 of some partitions once.

**Test.** `PartitionersTest`, and `TopicFeedTest.aNewGroupStopsAtAKeyThatHasMovedToAPartitionWhichItHasNotRead`, which failed with the fix taken out.
