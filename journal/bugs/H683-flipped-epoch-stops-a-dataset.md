# H683: one flipped bit in one log copy halts a partition in all regions

**Found by** a tester, a model, in release 0.4.0.

**Cause.** Kafka's checksum leaves a batch's epoch out, and `ReadPosition` believes the epoch of a batch that comes alone. The sound batches after it then count as a gap in every copy.
A follower copies a wrong epoch too, unless it is above its leader's. Then it skips the batch, and the partition's saves stall.

**Fix.** A log node compares the first batch of every fetch, and the batch that begins the next epoch, with its list of epochs. Those are the two that can't be judged by their neighbours.
If they differ, it writes the right epoch into its file before it answers, and `tarn status` names the repair. A follower takes only one epoch from an answer, so any batch that differs comes first in the next.

The first fix only sent a reader to another copy. That can't help a follower, since no other copy has an unsaved batch.

**Cost.** One more read of a batch's header for each partition that a fetch has records of, also on the path of saves. A follower that catches up needs one more fetch for each epoch. Neither was timed.

**Tests.** `DamageIT.aFlippedEpochInTheLastBatchReachesNoReader` and `DamagedTailIT.aFlippedEpochReachesNoFollowerAndCostsNoFailover`. Both failed before their fixes, the second with a write that was not confirmed in 15 s.

**Still open on an existing Kafka,** whose brokers pass such an epoch on. The expected failure in `ReadPositionTest` shows that a reader then believes it.
