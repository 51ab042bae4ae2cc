# W78: an export didn't name what a 0.2.0 writer had saved under a failed push's schema

**Found by** a tester, a model.

**How it showed.** A gateway of 0.2.0 saved a put with an aborted push's column. Reads of that key showed it, and an Avro export
left it out and exited with 0.

**Cause.** 0.2.0 takes the last schema for shown. The export looked for lost fields among the shown schemas alone.

**Fix.** It looks in the value's own schema too, so it names the field and exits with 1. A `.backup` always kept it.

**Options.** Hiding the column from reads of such a value would hide a saved write, and nothing can stop a released client from
making one. So those reads stay as they are, and the manual says so.

**Cost.** Nothing.

**Test.** `SchemaHistoryTest.aValueUnderAFailedPushsSchemaHasFieldsThatReadsLack`, which failed before.

**Left.** Such a row reads with a column that the others lack. The log could refuse the write, but 0.2.0 takes the last schema for shown, so one failed push could stop
its writers. `UnshownSchemasTest.aFailedPushLeavesAllRowsTheSameColumns` is expected to fail.

## The refusal

Writers from before 0.3.0 are now [refused](../old-programs.md), and the log saves no write under an unshown schema. A row that was saved so earlier keeps its column, as it is a saved write.
`LostOffsetsTest.aWriteUnderAFailedPushsSchemaIsNotSaved` replaces the expected failure, which only supposed such a row.
