# S611: `--skip-bad` dropped every message of a newer producer

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A producer of plain Avro inserted a field. The feed dropped 500 of 500 messages, and exited with 0.

**Cause.** Plain Avro of another schema can't be told from damage, and the feed guessed that it was damage. Nothing limited what it skipped.

**Fix.** Such a value stops the feed, unless `--confirm=unreadable-avro` is given. In any format, so does a run of 20 bad values or tombstones. `BadRuns` looks at the topic around a bad message, so it stops at a run's first message, and a restart drops no more.

**Limits.** If bad JSON arrives slowly, up to 19 messages are skipped before the run shows. The error then names the first.
Plain Avro of another schema that fits the given one exactly is misread. That has no fix, since its bytes are those of a sound message of the given schema.

**Cost.** Damaged plain Avro needs a confirmation. A skipped message costs a read of up to 1,000 neighbours, once for each such stretch.

**Test.** `MisreadMessagesTest.plainAvroWithAnInsertedFieldIsNotTakenForDamage` and `aLongRunOfBadMessagesStopsTheFeedAtItsFirst`. Each failed with the fix taken out.
