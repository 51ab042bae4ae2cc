# H1275: a grown dataset's backup can't take running feeds back (open)

**Found by** the model that wrote the restore.

**Cause.** Partitions that share a stream are scanned at different positions, and the stream has one set of marks. The restore is refused without `--leave-feeds`, so no answer is wrong.

**Fix.** None was tried. [The cure](../restores.md#feeds) needs servers to hold several snapshots at one position, and parts that keep siblings together.

**Cost.** Stop the feeds for such a backup.

**Test.** `AwkwardRestoresIT.aGrownDatasetsBackupTakesRunningFeedsBack` is expected to fail.
