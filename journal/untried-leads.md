# Leads that nobody has run

Testers, which were models, listed these after reading release 0.4.0 and the fixes that followed it. Later commits may have mended some.

## The log and recorded runs

- Plain writes that meet several sequences at a key waited up to 27 s, or were refused as `OVERLOADED`, beside link stalls of at most 3 s. `KeyTurns` may form convoys (H550).
- Records with changes of the log's members and with full disks broke promises 48 and 53, and one with a slow region (`callers`, seed 114071) timed out 15 reads. The machine was crowded each time. Rerun each alone.
- Log nodes exit on a wholly full disk, and recover once there is room.
- A client's monotonic clock that runs 8% fast ends its 15 s before the write's deadline of 14 s.
- A gateway checks a deadline only as `rollback`, `activate` or `abort` arrives, and then retries the command for 30 s.
- After `accept-loss` or a restore, reconnecting no longer gives a Redis user a new session.
- `Guard.afterLoss` takes its tick from the wall clock. Try two rebuilds, with a clock that was far ahead and a silent voter.
- A node that is benched for long while nearly full, and then the loss of another region (H682).
- Not run: slewed clocks against the present stamps, changes of voters and servers, leads 1, 2, 4 and 6 of bugs/writes/report.md, and those of bugs/record/report.md.

## Clients

- Feast's async reads run on threads with the timeout of 40 s. Under shorter deadlines, all may fail for the first 40 s of a frozen gateway.
- Feast's `apply` fails if a feature changes only its letter case. A feature that was removed and added back reads null after a write in between.
- A canary that widens a type, read by a client of 0.4.0.

## Restores and backups

- Seen once: `tarn restore` into a remade dataset asked for `--as-of`, which it lacks, and the feeds then waited. A first write may have come between `AsOf.discardingAllBut` and `beginPush`.
- Seen once: pushing a backup whose rows all expire is refused as empty.
- Seen once: make a dataset from a backup that was taken during a held push. A later backup then fails both `restore` and the advised `dataset restore`.
- Seen once: six ids counted twice after a second accepted loss. They had probably expired.
- `dataset restore` has no way past a `--home` that is no region of the cluster.
- `BackupRows.replacesNothing` ignores patches. Restoring an ordered patch's deletes marks a dataset as streamed.
- A pushed backup's cut is raised to the export's ends, so it drops a patch whose cut lies between `--as-of` and the export.
- An Avro export doesn't name values of enum symbols that the newest schema has removed.
- A feed of puts over a pushed backup under another name isn't refused. A held and aborted push of a backup leaves its file feeds.
- On a secure cluster, a restore's ids should be refused when the dataset has outgrown its servers.
- A restore by 0.4.0 lacks `of_restore`, so in format 5 it may take over a patch's ordered deletes.

## Feeds and files

- Debezium's `__deleted`: the advised `--ignore-unknown` would turn deletes into puts.
- Seen once: if a producer renames a field by an Avro alias, `ingest --ignore-unknown --replace` nulls the column, with a warning.
- A restore or replay forgets a topic's known growth. Try messages without keys, and W970 with another `group.id`.
- After a restore, `ingest --id` of 0.4.0 and of 0.5.0 scope ids differently, so a repeat across the feed's upgrade may count twice.
- A new dataset refuses a registry's schema with an invalid default. S3's objects aren't compared by ETag, and `ReadAhead` has no limit on its requests.

## Erasure

- A Spark query with a watermark emits an export's keys in a later batch, which has no export among its files. Spark doesn't look into JSON Lines as `.zst` or `.bz2`.
- An Avro export of 0.4.0, or a held export, whose dataset is deleted, made again and then erases a key.
- With write ids, a purge waited for over 3 minutes at `--purge-within 16s`, probably for the ids' 10 minutes. Nobody saw it end.
- The control of S635's script ended on a 404 for erasure 1.

## Versions

- No tester has met the check of checkpoints with faults, accepted losses or groups.
- `verify` may blame a sound replica at the moment when the format is raised.
- A server that is down while a growth is called off.
