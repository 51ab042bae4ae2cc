# H37: ingest ran out of heap on a topic that compresses well

**Found by** a tester, a model.

**How it showed.** Three starts in a row died with 512 MiB, on 6,000 messages of 100 kB.

**Cause.** A poll was bounded by 10,000 messages and by packed bytes.

**Fix.** A poll gives 8 messages, and the feed polls until its batch has 16 MiB of writes or 10,000 messages.

**Options.** A deserializer that throws at a budget makes Kafka return early, but logs an error each time.

**Cost.** More polls. Not timed.

**Test.** `IngestPositionIT.aTopicThatCompressesWellNeedsNoLargeHeap`.

**Rerun.** Its script no longer shows it, in one run without its variants.
