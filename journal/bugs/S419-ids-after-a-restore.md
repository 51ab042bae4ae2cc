# S419: after a restore, writes with ids were taken for repeats

**Problem.** A write that `tarn restore` had discarded was acknowledged when it was sent again with its id, and changed nothing. An independent test found it with `ingest --add --id`.
A push of an older export as of `now` had the same fault, and a second run of `tarn write --id` could leave such rows out.

**Cause.** Replicas judged ids once for all versions, and stored nothing of a repeat. But whether a write is a repeat depends on the version: the restored one lacks the first copy, and the one before it has it.

| Option | Why not |
|---|---|
| A new scope for feeds' ids at each restore | It was the first fix, and is removed. It did nothing for other writers, and an event whose two copies lay on both sides of the backup counted twice |
| A record in the stream that makes replicas forget ids | The write then counts twice in the earlier version, which is served until the swap, after a failed restore, and after a rollback |
| Each repeat names its first copy | Repeats renew an id, so the first copy can lie below the trim mark. A replica that is rebuilt from the log would judge otherwise |
| The backup holds the recent ids | At 150,000 writes a second those are 90 million, and they matter only if the backup is under ten minutes old |

**Choice.** In a restored version, a repeat counts if all its earlier copies were discarded.

- The push records the stretch from the backup's end to its cut (`Discards`). Later pushes and exports carry it on until its ids are forgotten.
- A repeat is stored with its change and the offset of its last copy. That depends on the log alone, so it doesn't matter when a replica hears of the restore.
- A version folds a repeat in if that copy is discarded, and the stream that the restore keeps has no copy outside the discarded stretches (`DiscardedIds`). Every replica has that part of the stream. See also W520.

A repeat now takes its own size on the servers' disks, as it does in the log. Servers of 0.3.0 pass over such an entry, and that release's embedded readers are refused while a restored version is kept.
An accepted loss needs none of this, since replicas that have the lost records are rebuilt. A replay's ids have their own scope.

**Tests.** `DiscardedWritesTest`, two cases of `BackupIT`, and `RestoreIT`, which feeds with `--id`.
