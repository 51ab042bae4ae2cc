# S9: a flipped bit gave a follower a hole, with which it was in sync

**Found by** a tester, a model: report log.md.

**How it showed.** A bit flipped in a batch's offset on the leader while a follower caught up. The follower skipped all up to the
leader's end, joined the copies in sync, and led. Once the others were replaced, saved writes were gone. With small batches it
stopped fetching for good instead.

**Cause.** Kafka's checksum leaves the offset out, and its followers accept gaps. Its leader also credits a follower with all that
precedes the batch which it finds, so a wrong offset or a hole counted as progress. The scrubber never looked at a segment's end.

**Fix.** `Continuity` has a follower refuse any answer whose batches don't continue its own end, whichever way an offset or an index
is wrong. It asks again until the leader has mended its copy. `GuardedPartition` credits no more than the offset that was asked
for. The scrubber reports a segment that ends before the saved end, and patches nothing past the size that Kafka knows. So a copy
that has a hole already shows as damaged, and its next start replaces it.

**Options.** Refusing a falling epoch as well was dropped: after one that flipped upward, a follower would refuse the sound batches.
Such a flip changes no record, and the scrubber mends it. Retrying failed partitions wasn't needed once none failed.

**Cost.** A follower walks the headers of each answer once more.

**Test.** `SavingIT.aFollowerTakesNoBatchWhoseOffsetIsWrong` and `InspectorTest.aScrubSeesThatASegmentEndsTooSoon`, which both failed
before the fix. The tester's script no longer shows it, with `SMALL=1` either.
