# H15: one very wide row stops its partition, or fails each checkpoint

**Found by** a tester, a model: report stress.md, and report more.md.

**How it showed.** Four sets of 25,000 fields each, of 510 bytes, stopped the partition on every replica. After a restart it
answered no reads. With two such sets every checkpoint failed, so the stream was never trimmed.

**Cause, as reported.** `DeltaDraft.setApart` and `CheckpointRows.renumber` leave each small part inline, whatever their sum.
So a delta can pass a stream entry's 48 MiB, and a base entry's 16 MiB.

**Open.** No fix has been tried.

**Test.** `GrownRowsTest.aVeryWideRowDoesNotStopItsPartition` and `aVeryWideRowFitsInACheckpoint` are expected to fail.
