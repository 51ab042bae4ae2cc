# H942: the log waited for good, though a disk at hand had all that the servers' note asked for

**Found by** a failure of `LargeHomeRegionIT` in a full run of the tests. By the code, release 0.4.0 has it too.

**How it showed.** West dropped out, east and central saved a write, and all nodes were killed within about two seconds. East came back on an old disk. Central and west then waited for it, and it for them.

**Cause.** The note named metadata up to offset 92, which central's files had. But a disk was judged by its stamp, which is written only now and then.

**Fix.** A voter also reports how far its metadata files reach in each epoch from its stamp's on. Records of the note's own epoch that reach as far meet it, if every voter answers. With a silent voter only stamps count, since a lagging stamp may not yet name that voter as a partition's only other holder.

A later epoch in the files doesn't count, since those records may be uncommitted and of another history.

**Review.** The first fix covered only the stamp's epoch, so a crash just after an election still needed an override. A second model then found by reading that a disk which was condemned and rebuilt went on reporting what its old files had held.
It now forgets that when it is condemned. `GuardTest.afterAnElectionOnlyStoredMetadataOfTheNotesOwnEpochMeetsIt` and `aRebuiltDiskDoesNotVouchWithTheMetadataThatItHadBefore` have the two, and failed before.
The Spin model takes Kafka's metadata for one durable state, so it is unchanged.

**Cost.** A voter reads its metadata log once more as it starts. Its report has a new field.

**Test.** `GuardTest.metadataThatAStampLagsBehindMeetsANoteUnlessAVoterIsSilent`, which failed before. `LargeHomeRegionIT` is unchanged. A copy of it that sets the stamp back by hand passed once with the fix, and was not run without.
