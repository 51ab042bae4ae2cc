# W7: a push revives a deleted key with an older put

**Found by** a tester, a model.

**How it showed.** With `--order-by`, a key is deleted at 100, and a late put from 50 is ignored. A push whose cut lies between the two,
and which lacks the key, makes that put count. A session reads the key as absent, and then as the older row.

**Cause.** A version knows its base and the stream from its cut on. The delete is in neither.

**Fix.** Before it seals, the pusher has a replica of each partition append the served version's ordered deletes to the push's batch
log, as one more task. Folding starts from such a delete where the push lacks the key. It is carried on until a push has the key
or a put replaces it. A backup keeps it too.

**Options.**

- The delete can't be looked up below the cut, since a rebuilt replica has only the trimmed log.
- A leader could append the delete again when it ignores a put. That races with a put of the same order, and wipes additions.
- Ignoring writes older than a push's as-of time covers no push as of a cut, and takes the order column for a time.
- A checkpoint over the push needs two batch logs that are held, tried and aborted as one.
- Forgetting a delete after one more push would only move the bug to that push.
- If the pusher fetched the deletes itself, it would need the right to read.

**Wrong guess.** The pusher first waited for the replicas on threads of its own, and `ArchitectureTest` got an exception for that. But
the simulation pushes an ordered dataset, and those threads broke its scheduler. It now uses futures alone, and the exception is gone.

**Cost.** Such a push reads the streamed keys and the earlier deletes once more, and fails if no replica of a partition answers for
2 minutes. A deleted key stays on the disks, in about 80 bytes more than its own size, as it did under a checkpoint.

**Not a bug.** A key that was never deleted, and that the push lacks or has with a lower order, takes a late write from after the
cut. A version is its base and the writes from its cut on, and only so can a push correct a wrong order.

**A lost version.** If both the log and all servers had lost the served version, every push failed, and the dataset had to be made
anew. While the log's fault is recorded, a confirmed push now goes on without the deletes that no replica gave in those 2 minutes.
The refusal says so. `LostVersionTest` fails without that.

**Test.** `MergedRowsTest.aPushRevivesNoDeletedKeyByAnOlderPut`, whose first part failed before, and
`BackupIT.anOrderedDeleteOutlastsPushesAndTheirBackup`.

**Rerun.** Its script no longer shows it, in one run without its variants.
