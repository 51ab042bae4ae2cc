# W647: a new feed of a topic that once grew brought deleted keys back

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Of 400,000 keys, 10 changed after a growth, and 2 deleted ones had their old rows. After a first fix, that still happened under a producer's own partitioner.

**Cause.** Only a sample of keys was watched, and only within one process. The first fix knew only the two usual partitioners.

**Fix.** While Kafka's Java client or librdkafka would put each waiting message where it is, no key has moved. Otherwise `Backlog` reads ahead in all partitions, keeps every key's hash and partition, and stops only at a key that really is in two. Keys that don't fit in memory get further passes.

Messages without a Kafka key are watched by their rows' keys, which `GrownTopicsIT.aMovedRowIsFoundInMessagesWithoutKeys` tests. Such a feed reads ahead only if the topic has several partitions and its writes need order.

**Limits.** Of the messages that the group had read before the process began, only those with later timestamps are compared.

**Cost.** Under another partitioner, or after a growth, each process reads the whole backlog once more before it writes, with up to a quarter of its heap.

**Test.** `GrownTopicsIT.oneMovedKeyIsFoundUnderAProducersOwnRule`, which failed before the fix, and `BacklogTest`.

The tests of the latest fix fail at `890358b6`, which lacks it.

**Open.** A tester, a model, found that a running feed watches only a sample of the rows in messages without keys. `KeylessMessagesTest` is expected to fail.
