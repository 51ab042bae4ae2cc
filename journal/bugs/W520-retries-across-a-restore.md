# W520: a write that was retried across a backup and its restore counted twice (partly open)

**Found by** an independent tester (a model). An addition was sent, backed up, retried after 5 minutes, restored, and retried 5 minutes later. No release had it.

**Cause.** The fix of S419 let a discarded copy renew no id, so the copy in the backup had been forgotten.

**Choice.** A restore knows the ids of all writes that it keeps from the 12 minutes before its start, for as long as repeats renew them. Later pushes keep that part of the stream until the discarded ids are forgotten.
This also needs no clock in a stored repeat.

**What remains.** A backup holds no ids. So a write from before those 12 minutes that is in the backup, and has been retried without a pause of 10 minutes ever since, counts once more after the restore. `ExportedEventsTest` has a case of it that is expected to fail.

| Option that would narrow it | Why not |
|---|---|
| Follow each id back to the backup | The stream may be trimmed there. Otherwise replicas would keep it, and read hours of it while the live stream waits |
| Never count a repeat whose copies reach back that far | It drops writes that the restore discarded, which is far likelier, since most backups are hours old |
| Put the recent ids in the backup | It would be exact, but adds ten minutes of ids to every backup, and a new kind of entry to the restored layer and its checkpoints |

**Test.** `DiscardedWritesTest.aDiscardedCopyStillRenewsTheIdOfAWriteThatTheBackupHas`.
