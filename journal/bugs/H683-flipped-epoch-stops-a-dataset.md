# H683: one flipped bit in one log copy halts a partition in all regions

**Found by** a tester, a model, in release 0.4.0.

**Cause.** Kafka's checksum leaves a batch's epoch out, and `ReadPosition` believes the epoch of a batch that comes alone. The sound batches after it then count as a gap in every copy.
A follower copies a wrong epoch too, unless it is above its leader's. Then it skips the batch, and the partition's saves stall.

**Fix.** A log node compares the first batch of every fetch, and the batch that begins the next epoch, with its list of epochs. Those are the two that can't be judged by their neighbours.
If they differ, it writes the right epoch into its file before it answers, and `tarn status` names the repair. A follower takes only one epoch from an answer, so any batch that differs comes first in the next.

The first fix only sent a reader to another copy. That can't help a follower, since no other copy has an unsaved batch.

**Cost.** One more read of a batch's header for each partition that a fetch has records of, also on the path of saves. A follower that catches up needs one more fetch for each epoch. Neither was timed.

**Tests.** `DamageIT.aFlippedEpochInTheLastBatchReachesNoReader` and `DamagedTailIT.aFlippedEpochReachesNoFollowerAndCostsNoFailover`. Both failed before their fixes, the second with a write that was not confirmed in 15 s.

## On an existing Kafka

Its brokers pass such an epoch on. So there a reader believes a lone batch's new epoch only once a second copy has named it. If no other copy answers, it believes the first.

**Cost.** On an existing Kafka only: one more fetch, often from another region, when a cursor's first batch or a new leader's first batch comes alone. That was not timed.

**Tests.** `ReadPositionTest.aLoneBatchsFlippedEpochSpoilsNoLaterOne`, which was an expected failure, and two more cases there. `StockBrokersIT` flips the bit under a stock broker. Its control, a reader
that trusts the broker as all did before, gets the wrong epoch.

## Ended in 0.6.0

An existing Kafka is [no longer a log](../only-log-nodes.md), so the second fetch and its tests are gone. Log nodes check the epochs themselves.
