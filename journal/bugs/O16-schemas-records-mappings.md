# O16: a long history of schemas, a record that throws, and a log's mappings

**Found by** a reviewer, a model: report review.md, B16, B10 and B18, from the manual.

## A long history of schemas stalled the controller

**How it showed.** Checking a schema of 45,000 fields against 1,000 of 130 took 2.9 s of CPU, and a standby takes over after
2.5 s. Any writer could ask for that, again and again. This was measured on the check alone.

**Cause.** The check ran on the controller's loop.

**Fix.** It has a thread of its own. The fold already refuses a schema that was checked against an older history, and it is then
checked again. Checks take at most half of the places for commands.

**Cost.** None. Other datasets' new schemas still wait behind a long check.

**Test.** `SchemaChecksTest.theControllerWorksOnDuringACheck`, which failed before.

## A record that makes a replica throw

**Not reproduced.** No such record is known. Replicas skip and count those that are malformed. `OddRecordsTest` spoils sound records of every
kind, field by field and byte by byte, and takes them through the screen, the fold, reads, compaction and checkpoints. None of 1.2
million threw. With the check of appended items taken out, each of its four seeds fails. `HaltTest` shows what an unexpected exception does: the replica halts, says why, and serves its files with
an honest lag.

**Why it stays so.** Skipping a saved write because of a bug would lose it, and replicas of two releases might not skip alike.
The way out is a release that mends the bug.

## A log node died at the limit of mappings

Fixed with what remained of [H8](H8-too-many-partitions.md). It was reproduced with descriptors, which share that budget: under
`ulimit -n 2048`, one partition's growth ended its leader at about 1,865 segments, in two runs. With the fix, writes are refused at
about 680, and the node lives.
