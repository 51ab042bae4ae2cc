# H1275: a grown dataset's backup couldn't take running feeds back

**Found by** the model that wrote the restore.

**Cause.** Partitions that share a stream are scanned at different positions, and the stream has one set of marks. The restore was refused without `--leave-feeds`, so no answer was wrong.

**The cure that was planned.** Servers would hold all siblings at one position, and parts would keep siblings together. That would not have helped a backup that exists already, or parts that are made hours apart.

**Fix.** It is the problem of [a loss](../origins.md): some rows have messages that the stream's marks lack. So the feeds go back to the lowest sibling's marks, and each higher set of marks gets a negative origin (`SiblingMarks`).
The push records for each partition the origins that it has, and a message that is sent again counts only where it is missing. Replicas needed no new rule, but a hand-over after a loss must pass those marks on.

**Cost.** The dataset needs at least the backup's number of partitions, and otherwise still needs `--leave-feeds`. So do parts from before and after a growth, if feeds ran in between. Later pushes inherit one number for each partition.

**Tests.** `RestoreStagesTest.aGrownDatasetsBackupTakesRunningFeedsBack`, with and without a loss, and the test of the same name in `AwkwardRestoresIT`, which was expected to fail.
