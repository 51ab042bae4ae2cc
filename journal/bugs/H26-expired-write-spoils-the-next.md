# H26: after a cut has healed, a client's next write fails

**Found by** a tester, a model: report log.md.

**How it showed.** Two writes timed out in a region that was cut off. 40 s after all was well, that client's next write to
the partition timed out too.

**Cause, as reported.** A batch that expires in its only attempt leaves a gap in the producer's sequence, and Kafka's
producer takes no new epoch. `Appender` keeps that producer.

**Fix.** When the batch that is under way expires, `Sequences` has the producer take a new epoch for that partition, as Kafka itself does
for a batch that it has retried. It needs reflection. A batch that still may be saved keeps its number: after a step of the wall clock a later one can
expire first, and a new number could then save the earlier one twice.

**Options.** A new producer once nothing is open would not help a busy client, which always has something open. A new one for the partition
alone would leave the writes that wait behind the gap to fail.

**Cost.** None.

**Test.** `StuckClientsTest`, with the real producer and a mock broker that checks sequences. It fails without the fix.
The tester's script no longer shows it.
