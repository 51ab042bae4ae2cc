# H683: one flipped bit in one log copy halts a partition in all regions

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. Kafka's checksum leaves a batch's epoch out, and `ReadPosition` believes the epoch of a batch that comes alone. The sound batches after it then count as a gap in every copy.

**Open.** No fix has been tried.

**Test.** `ReadPositionTest.aLoneBatchsFlippedEpochSpoilsNoLaterOne`, which is expected to fail. It shows the cause, and not the halt.
