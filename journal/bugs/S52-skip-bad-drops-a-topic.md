# S52: ingest --skip-bad dropped a whole topic of sound messages

**Found by** a tester, a model.

**How it showed.** It skipped 50 of 50, committed the offsets and exited with 0: with `--add` or `--append` on a column without a type, and with
`--avro` and `--id` where no schema had the rows' columns.

**Cause.** Those refusals blamed the message, though no message could have passed.

**Fix.** A field whose type takes no amounts or items is the schema's fault. Before it skips an Avro message, the feed checks that the Avro
schema has the columns that steer the write, and that one of the dataset's has the others.

**Cost.** None.

**Test.** `ScreenTest.skipsNothingWhileAColumnsTypeTakesNoAmountsOrItems` and `skipsNothingWhileNoSchemaHasTheAvroSchemasColumns`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
