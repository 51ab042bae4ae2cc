# H688: `tarn write` saved part of a file before it refused a late event

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** The last of 5,001 rows was refused after 4,000 were saved, and the error named no row.

**Cause.** The check of the file left out refusals that only the client makes as it sends.

**Fix.** `Sendable` makes them for each row beforehand: an event from before a push that can't tell whether it has it, and a label on an ordered row.

**Limits.** `ingest` and Spark still stop at the batch that has such a row, without naming it.

**Cost.** A comparison for each row.

**Test.** `MergingFeedsIT.aFileWithAnEventThatTheClientWouldRefuseSavesNothing`, which failed with the fix taken out.
