# S3: a trim inside an unsaved batch left a copy damaged for good

**Found by** a tester, a model: report log.md.

**How it showed.** A region was cut off while its leader took a batch that was never saved, and two pushes trimmed the stream
to an offset inside that batch. Back in sync, the node showed as damaged. As the last holder it never started again, and an
override dropped saved writes.

**Cause.** A leader that has trimmed the place where a follower parted from it names its own start. Kafka then removes the
follower's whole batch, but goes on from that start, so the offsets jump. Tarn took the jump for damage, which no peer could
mend, since all had trimmed those records.

**Fix.** `Continuity` corrects the answer: the follower truncates to what it knows to be saved. Kafka then finds it behind the
leader's start, and begins it anew there. The same holds if the follower's unsaved records end just at the trim, while a saved
batch of the leader spans it. That was a lead of the report, and left the follower out of sync for good. At a start,
`TrimmedGap` moves what follows the trim to a new segment if the trimmed records have a jump. So marked disks recover with the upgrade.

**Options.** Beginning anew whenever a truncation falls inside a batch would destroy saved records if damage ever caused one.
Letting the reader pass such gaps would have needed the trim in every caller.

**Cost.** One copy of a segment's rest, once, on a marked disk.

**Test.** `SavingIT.aTrimAmongAFollowersUnsavedRecordsLeavesNoGap` and `InspectorTest.aGapBelowTheTrimIsNoDamage`, which both failed
before the fix. The tester's script no longer shows it.
