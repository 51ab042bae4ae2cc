# S55: after a restore from an earlier backup, ingest skipped the messages since

**Found by** a tester, a model.

**How it showed.** With the runbook's steps, a dataset read 200 of its topic's 300 additions, and every command exited with 0.

**Cause.** `--confirm` took over an earlier dataset's offsets unchecked, and the runbook advised it whatever the backup's age.

**Fix.** It is refused if a partition's note shows that the feed ran after the current version's as-of time. The refusal names both
times, and the runbook says how to set the offsets.

**Options.** A backup can't hold the offsets: the export doesn't know the topic, and a feed moves on while it runs.

**Cost.** A feed that idled after the backup is refused too, until its offsets are set.

**Test.** `GroupTest`, both of whose cases failed before.

**Rerun.** Its script no longer shows it, and with a backup from after the last message the feed goes on.

## Where the times proved nothing

**How it showed.** Read in the code. `--confirm` still passed over a file without a time, and for a feed that was behind from before the backup
until it stopped.

**Cause.** The check refused on evidence against, and passed without any. Its times were the wrong ones, too: when the feed last caught up, and
when the export ended. An export is only sure to have what was saved before it began, less its lag.

**Fix.** It now needs a proof. An export names its dataset's id and that time, by the log's clock, and the restoring push records both. The note has
when the group last saved a batch of the partition. The ids must match, and the batch must be older. A partition at offset 0 needs no proof.

**Limits.** If no log node answers, the export takes its machine's clock. Notes of release 0.2.0 name no dataset, and are taken as before.

**Cost.** After a restore from JSON Lines, with `--as-of` or by `tarn write`, the offsets must be set. So too if the feed wrote in the last moment before
the log was lost. A feed that only idled after the backup now passes. The export's mark and the push have a new field, and an export waits up to 1.5 s for log nodes.

**Test.** `GroupTest` and `IngestPositionIT.aRestoredDatasetIsNotFedAgainUnasked`. The former had asserted that a file of unknown age passes, and the latter restored from one.

**Later.** Notes of release 0.2.0 are refused if the dataset comes from an export, or has never been written to. Refusing them always would have stopped every upgrade. `GroupTest.aNoteThatNamesNoDatasetIsRefusedAfterARestore` tests it.

## A confirmation that stays in a job

**In Spark,** `lost-batches`, `earlier-dataset`, `repeated-batch` and `unfinished-batch` note in the checkpoint which incident they have covered. At another, the query stops until it has run once without the name, and has so shown the new doubt.
The cases of `BatchNotesTest` whose names begin with `aConfirmationThatStays` test the first three.

**In `ingest`,** a run without the name records the doubt at which it stops in its feed (`Doubts`), and the name lifts only a recorded doubt. The record holds for one dataset, epoch and generation.
Recording only the uses would not do, since a dataset that is made again has no record. A doubt about messages covers what all partitions have at the name's first use, so that one broken producer takes one confirmation.

**Not bound.** A bare `--confirm` keeps its meaning (S609). Names such as `tombstone-times` say what a topic is like. `earlier-dataset` for a group's offsets passes only with the proof above.
`unfinished-batch` in `ingest` is about a batch of a release before 0.4.0, which a partition has at most once. Each `push` and `write` is a command of its own, and nothing tells a name that stayed from one that was given anew.

**Cost.** Such a name no longer works in advance, and such a stop waits for the controllers. Feeds have a new field.

**Test.** `StayingConfirmationsIT`, `DoubtsTest` and `MisreadMessagesTest.aConfirmationCoversNoLaterRunOfBadMessages`. The last replaces the expected failure, in which both runs were in the topic before the confirmation.

## Ended in 0.6.0

The records of doubts in feeds and checkpoints are gone. A [confirmation](../confirmations.md) names its incident, also in `push`.
