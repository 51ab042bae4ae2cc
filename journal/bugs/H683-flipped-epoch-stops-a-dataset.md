# H683: one flipped bit in one log copy halts a partition in all regions

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. Kafka's checksum leaves a batch's epoch out, and `ReadPosition` believes the epoch of a batch that comes alone. The sound batches after it then count as a gap in every copy.

**Fix.** A log node compares a reader's first batch, and the batch that begins the next epoch, with its list of epochs. Those are the two that a reader can't judge by their neighbours.
If they differ, the reader turns to another copy, and the scrubber mends this one once a batch follows in its segment.

**Not covered.** A follower's fetch isn't checked, so a bit that flips in the leader's last batch before a follower has copied it is copied too.

**Cost.** One more read of a batch's header for each partition that a reader's fetch has records of.

**Test.** `DamageIT.aFlippedEpochInTheLastBatchReachesNoReader`, which failed before. The expected failure in `ReadPositionTest` stays, since a reader still believes such an epoch if a log node passes it.
