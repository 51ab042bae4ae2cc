# H26: after a cut has healed, a client's next write fails

**Found by** a tester, a model: report log.md.

**How it showed.** Two writes timed out in a region that was cut off. 40 s after all was well, that client's next write to
the partition timed out too.

**Cause, as reported.** A batch that expires in its only attempt leaves a gap in the producer's sequence, and Kafka's
producer takes no new epoch. `Appender` keeps that producer.

**Open.** No fix has been tried. A new producer once nothing is open would not help a busy client, which always has something
open. Holding its writes until then would stall the sound partitions. So each partition must change producers by itself.

**Test.** `StuckClientsTest.aWriteThatExpiredSpoilsNoLaterOne` is expected to fail. Its mock producer has the gap as
reported, so it shows `Appender`'s half and not Kafka's.
