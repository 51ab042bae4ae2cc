# W647: a new feed of a topic that once grew brought deleted keys back

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Of 400,000 keys, 10 changed after a growth, and 2 deleted ones had their old rows. After a first fix, that still happened under a producer's own partitioner.

**Cause.** Only a sample of keys was watched, and only within one process. The first fix knew only the two usual partitioners.

**Fix.** While Kafka's Java client or librdkafka would put each waiting message where it is, no key has moved. Otherwise `Backlog` reads ahead in all partitions, keeps every key's hash and partition, and stops only at a key that really is in two. Keys that don't fit in memory get further passes.

Messages without a Kafka key are watched by their rows' keys, which `GrownTopicsIT.aMovedRowIsFoundInMessagesWithoutKeys` tests. Such a feed reads ahead only if the topic has several partitions and its writes need order.

**Limits.** Of the messages that the group had read before the process began, only those with later timestamps are compared.

**Cost.** Under another partitioner, or after a growth, each process reads the whole backlog once more before it writes, with up to a quarter of its heap.

**Test.** `GrownTopicsIT.oneMovedKeyIsFoundUnderAProducersOwnRule`, which failed before the fix, and `BacklogTest`.

## A running feed

**Found by** a tester, a model. `trials/bugs/W647-keyless-live.py` showed it again before the fix: of two rows that were last sent as 2, one read 1. With the fix, the feed stops before either. Its control was not rerun.

**Cause.** `Backlog` looked only at the messages that the topic had when the process began. Later ones were left to a sample of keys, which no other process saw.

**Fix.** `Backlog` now covers every message. Order can go wrong only between two messages of which the older is still unsaved when the newer is written. So it may forget its keys, and begin again at the group's offsets,
which it does every ten minutes and when its memory is full. Kafka keys that aren't the rows' keys count as absent. The sample stays for feeds with `--keys`, which don't compare the two.

**Cost.** Each process of such a feed reads the whole topic once more, with a new consumer for each look ahead. Topics that a usual partitioner places by their rows' keys, and additions without such keys, cost nothing.

**Test.** `BacklogTest.aRunningFeedNoticesEveryRowThatMovesBeforeItsOlderMessageIsSaved` replaces `KeylessMessagesTest`, which gave the feed no topic to read.

## With `--keys`

**Cause.** `MessageKeys.learn` returned at once if `--keys` was given, so `Backlog` took Kafka's keys for the rows' keys. If those lay where a usual partitioner puts them, only the sample watched the rows.

**Fix.** The keys are compared anyway. A mismatch makes `Backlog` read ahead by the rows' keys, and is stored with the feed. It stops no tombstone, since `--keys` is the way past a stray message.

**Cost.** One more reading of each message's key, until the first mismatch.

**Test.** `GrownTopicsIT.oneMovedRowIsFoundDespiteAGivenFormatOfKeys`.
