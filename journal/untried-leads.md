# Leads that nobody has run

Testers, which were models, listed these after reading release 0.4.0 and the fixes that followed it. Later commits may have mended some.

## The log and recorded runs

- Records with changes of the log's members and with full disks broke promises 48 and 53, and one with a slow region (`callers`, seed 114071) timed out 15 reads. The machine was crowded each time. Reruns on five cores found H1151 and kept 48, but still broke 53 on full cores.
- A client's monotonic clock that runs 8% fast ends its 15 s before the write's deadline of 14 s.
- After `accept-loss` or a restore, reconnecting no longer gives a Redis user a new session.
- `Guard.afterLoss` takes its tick from the wall clock. Try two rebuilds, with a clock that was far ahead and a silent voter.
- A node that is benched for long while nearly full, and then the loss of another region (H682).
- Not run: slewed clocks against the present stamps, changes of voters and servers, leads 1, 2, 4 and 6 of bugs/writes/report.md, and those of bugs/record/report.md.

## Clients

- `HDEL` of a live field is refused whole if it also names a removed field that couldn't be null. That was seen twice, and is left so on purpose (S1380).
- Feast's `apply` fails if a feature changes only its letter case. A feature that was removed and added back reads null after a write in between.
- A canary that widens a type, read by a client of 0.4.0.
- Seen once: a user who was removed and added again got a false `FORBIDDEN`. `EmbeddedReader.close` took its full 10 s on a crowded machine.
- Groups under a random load with embedded readers, Feast on a secure cluster, and a Java process that is paused while a dataset is made again.
- Redis counts under faults of the log, and on busy partitions.
- `./tarn test 'Redis*Test' HttpTest` ran no class for the wildcard, and said nothing.

## Restores and backups

- A patch that is served while a restore reads its backup may be dropped without a note (S1360).
- Seen once: `tarn restore` into a remade dataset asked for `--as-of`, which it lacks, and the feeds then waited. A first write may have come between `AsOf.discardingAllBut` and `beginPush`.
- Seen once: pushing a backup whose rows all expire is refused as empty.
- Seen once: make a dataset from a backup that was taken during a held push. A later backup then fails both `restore` and the advised `dataset restore`.
- Seen once: six ids counted twice after a second accepted loss. They had probably expired.
- `BackupRows.replacesNothing` ignores patches. Restoring an ordered patch's deletes marks a dataset as streamed.
- An Avro export doesn't name values of enum symbols that the newest schema has removed.
- A feed of puts over a pushed backup under another name isn't refused. A held and aborted push of a backup leaves its file feeds.
- On a secure cluster, a restore's ids should be refused when the dataset has outgrown its servers.
- A restore by 0.4.0 lacks `of_restore`, so in format 5 it may take over a patch's ordered deletes.

## Feeds and files

- A restore or replay forgets a topic's known growth. Try messages without keys, and W970 with another `group.id`.
- After a restore, `ingest --id` of 0.4.0 and of 0.5.0 scope ids differently, so a repeat across the feed's upgrade may count twice.
- A new dataset refuses a registry's schema with an invalid default. S3's objects aren't compared by ETag, and `ReadAhead` has no limit on its requests.

## Erasure

- A Spark query with a watermark emits an export's keys in a later batch, which has no export among its files. Spark doesn't look into JSON Lines as `.zst` or `.bz2`.
- An Avro export of 0.4.0, or a held export, whose dataset is deleted, made again and then erases a key.
- With write ids, a purge waited for over 3 minutes at `--purge-within 16s`, probably for the ids' 10 minutes. Nobody saw it end.
- The control of S635's script ended on a 404 for erasure 1.
- A grown dataset with `--keep 3` and `--purge-within 60s` still waited for two pushes and a trim after 18 minutes. Those included restores, three restarts of the cluster and an abandoned push.

## Erasures, consumers and twins

[A later test](tests-of-erasures-and-consumers.md) ran the leads on twin log nodes, rewritten patches, lag beside damage, and compressed lists. It left these.

- A twin on a snapshot of the whole machine, or at the first process's address. The guard knows a copied folder, and rebuilds it under a new identity. Nor was a twin aimed at the instant when the quorum changes its leader.
- A damaged base that can't be copied again for minutes, while the other version is read.
- W1842's other half: two lagging replicas, of which one has a rewrite by 0.5.0, may show one session an erased row as absent and then as present.
- A consumer during an upgrade, while a server of 0.5.0 writes a rewrite and a prefix is erased.
- A merge of patches that were rewritten for an erased prefix, with a consumer that was away. No test has that part of W1841's fix.
- Consumers that stay away through several steps in the random runs, beside compaction and held pushes.

## Versions

- No tester has met the check of checkpoints with faults, accepted losses or groups.
- `verify` may blame a sound replica at the moment when the format is raised.
- A server that is down while a growth is called off.

## Upgrades

- In format 4, `verify` once blamed the only upgraded server for 3 s after a checkpoint. That fits W659, whose fix begins with format 5.
- A restore that 0.4.0 left unfinished, gateways of 0.4.0 through an accepted loss, and a region that is lost in the middle of an upgrade.

## From the runs at full size

- A first request to add a copy to the in-sync set may arrive after its refused second attempt ([S1680](bugs/S1680-leader-forgets-a-copy-that-it-asked-to-add.md)).
- A deposal takes all of a log node's partitions out of sync, though only a push's may have stalled.
