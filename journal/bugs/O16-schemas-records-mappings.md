# O16: a long history of schemas, a record that throws, and a log's mappings

**Found by** a reviewer, a model, from the manual.

## A long history of schemas stalled the controller

**How it showed.** Checking a schema of 45,000 fields against 1,000 of 130 took 2.9 s of CPU, and a standby takes over after
2.5 s. Any writer could ask for that, again and again. This was measured on the check alone.

**Cause.** The check ran on the controller's loop.

**Fix.** It has a thread of its own. The fold already refuses a schema that was checked against an older history, and it is then
checked again. Checks take at most half of the places for commands.

A dataset gets one check at a time, and at most half of the places that the others leave. So one writer's many schemas can't shut out another dataset's.

**Cost.** None. A new schema waits for at most one check of each other dataset.

**Test.** `SchemaChecksTest.theControllerWorksOnDuringACheck` and `oneDatasetsSchemasNeitherShutOutNorQueueUpBeforeAnothers`, which both failed before.

## A record that makes a replica throw

**How it showed.** `OddRecordsTest` spoils sound records of every kind, field by field and byte by byte, and takes them through the
screen, the fold, reads, compaction, checkpoints, exports and backups. No plain write threw. Four pieces of a restore did, which any
writer could append: repeated schema ids, unknown fields, and many changes to a field with a long earlier name each outgrew an entry
and stopped the replica; and an order in a dataset without one failed every export. They were shown on stores, not on a cluster.

**Fix.** A delta lists each schema once, and the other three are malformed, and so skipped and counted.

**Cost.** A restore's records are checked once more. It was not timed.

**Test.** Those four failed before. 400,000 records of 200 seeds then passed. With the check of appended items taken out, each of the
first form's four seeds failed. `HaltTest` shows what an unexpected exception does: the replica halts, says why, and serves its files
with an honest lag.

**Sound writes** could outgrow an entry too, which is [H84](H84-long-names-stop-a-partition.md).

**Why the halt stays.** Skipping a saved write because of a bug would lose it, and replicas of two releases might not skip alike.
The way out is a release that mends the bug.

## A key's delta didn't fit a checkpoint

**How it showed.** A checkpoint's entries hold 16 MiB, and a key with 7,520 lists of the longest names took 23 MB. By the code, so would a few lists of 100,000
items whose writers' schemas alternate. Each of the dataset's checkpoints then failed. It was shown on stores, and not on a cluster.

**Fix.** Such a delta is kept in parts, as large values are, and its entry only lists them. Its runs of items stay joined, so that it is no larger than it was among the deltas.

**Options.** Naming each field once would change the format of all deltas, and only move the limit.

**Cost.** A new field of `Delta`, in checkpoints that could not be written before. The entry claims a row of 2 GiB, so that an embedded reader of 0.2.0 refuses
the key and doesn't misread it. That was read in its code, and not run.

**Test.** `GrownRowsTest.thoseFitInACheckpoint`, which was expected to fail. It now also reads the row from the checkpoint, and appends to it.

## A log node died at the limit of mappings

Fixed with what remained of [H8](H8-too-many-partitions.md). It was reproduced with descriptors, which share that budget: under
`ulimit -n 2048`, one partition's growth ended its leader at about 1,865 segments, in two runs. With the fix, writes are refused at
about 680, and the node lives.

## A key's delta didn't fit an entry

A model found by reading that a float's exact sum can take 600 bytes, so twelve additions to 100,000 fields of one key outgrow an entry. A delta of over 32 MiB is now kept in pieces, as in a checkpoint.
That ends H15's and H84's rest too. `GrownRowsTest.norDoExactSumsOfExtremeNumbersInManyFields` has the test. Other rows pay a check of their delta's size, which was not timed.
