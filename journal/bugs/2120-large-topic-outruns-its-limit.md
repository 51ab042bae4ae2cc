# 2120: a topic of over 4,096 partitions could get past the log's limit on partitions

**Found by** the lead, a model, who saw one benchmark's topic of 7,500 partitions refused in some runs and made in others.

**How it showed.** Under `ulimit -n 20000` a log node may hold 5,833 copies. A topic of 7,500 was made all the same in four runs of six, on both builds. Such a node has less room for connections and new segments than the limit is meant to leave.

**Cause.** A large topic is made in steps of 4,096, and `CopyLimits` judged each by metadata that is taken every 100 ms. The second step usually came before that showed the first.

**Fix.** `BenchingController` counts the partitions that it has admitted until the metadata shows them. That also covers two topics that are made at once.

**Test.** `CopyLimitsTest.stepsThatOutrunTheMetadataCountTogether`, which fails without the fix. On real processes the topic was then refused, in one run of 31 tries.

**Cost.** A creation that Kafka itself refuses still counts for 10 s, or until any topic is deleted. Moves that are admitted within the same 100 ms are still not counted against each other.
