# S15: a backup dropped data, or couldn't be restored

**Found by** a tester, a model: report operator.md.

**How it showed.** Unfinished sets and removed fields were gone after a restore, and pushed rows expired. A null order, a row of
18 MB or a schema history of 0.1.0 had the whole backup refused.

**Cause.** An export has only what reads show, and nothing compared that with what a restore needs. A restore replayed old
histories under today's rules, and stopped at the first failure.

**Fix.** An Avro export writes all that a loader takes, names the rest, and exits with 1. `dataset restore` starts a history anew
where today's rules refuse a step, and goes on after a dataset that it must refuse. The runbook uses `write` only for a dataset
without pushed rows.

**Options.** A backup in the form of a checkpoint, with deltas and expiry times, would lose none of this, but is a new format and
a new command. So these values are still not in a backup: the operator is told. Exiting with 1 for JSON Lines too would break
every consumer of a dataset that once removed a column. A mixed row is taken to hold whatever any earlier schema has removed.

**Cost.** Scripts that export such a dataset to Avro need `--confirm`.

**Test.** `BackupIT.anExportNamesWhatARestoreWouldLackAndWritesTheRest` and
`aRestoreRefusesOtherSettingsAndGoesOnWithAHistoryOfTheFirstRelease`.
`aBackupKeepsARemovedField` is expected to fail.

**Rerun.** Its scripts expect an export that ends well. Copies that accept a named gap pass. They are weaker: the data is still not kept.
