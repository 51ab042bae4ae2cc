# W107: a feed that started before a restore's push was served counted its whole topic again

**Found by** a tester, a model.

**How it showed.** After `push --hold`, `ingest --add` and `activate`, all 100 sums read 2 for 1.

**Cause.** The guard of [W16](W16-restore-doubles-sums.md) looked only at the current version's push.

**Fix.** It looks at running and held pushes too.

**Limits.** It looks once, at the start. A push that begins after the feed's first write must say its time, but one that begins between the two passes. That was read in the code, and no fix was tried.
It has no test, as the guard needs a real Kafka and a cluster.

**Cost.** A first `--add` feed beside a first push needs `--from-beginning`, as it does after it.

**Test.** `IngestPositionIT.aRestoredDatasetIsNotFedAgainUnasked` now holds its first push, and failed before.

**Rerun.** Its script ran out of time after the control and one of its two trials. The feed was refused in both, and the sums read 1.

## The rest

A new group over a topic with messages now commits nothing before its first batch. Just before that batch it looks again, opens the stream, and looks once more at the state that this record made. Any later push must say its time.
The commit mattered more than the race: a feed that stopped at its first message, say for want of a schema, had left offsets, and so was never checked again.

Opening the stream at the start would have been simpler, but an idle feed would then make a dataset's first push need `--as-of`, and keep a backup out.

Offsets that are set by hand after a restore could also lie before additions that the export has. The feed now stops if its next messages are older than the export's end. Producers' timestamps prove nothing either
way, so `--confirm` goes on. Only positions in the backup can settle it.

**Test.** `IngestPositionIT.aPushBetweenAFeedsStartAndItsFirstWriteIsSeen` and `aRestoredDatasetIsNotFedAgainUnasked`.

## Offsets that were set by hand

A producer whose clock was ahead got such offsets past the check of timestamps. An export in Avro or a backup now records how far its feeds have come in each topic (`TopicReads`), from the replicas' marks before and after its scan.
The feed stops below those offsets. If the export says nothing of the topic, it stops at any offset that was set by hand and has messages after it.

**Cost.** An export of a dataset with a topic's feed asks for the marks of all partitions twice, and waits up to 5 s each time for a silent server. Its mark and its push have a new field.
After an export of release 0.4.0, of halted replicas or by a user without the right to write, correct offsets need `--confirm=restored-messages` once.

**Test.** `RemadeDatasetsIT.offsetsThatAreSetByHandCountNoRestoredMessageAgain`. It was an expected failure, and now demands the refusal, its exit status and the right sum from the right offset.
