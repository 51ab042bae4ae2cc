# S285: `ingest --skip-bad` dropped sound Avro after a producer widened a field

**Found by** a tester, a model, before any release had a registry. A producer changed a field from `int` to `long`, or made it nullable. Its messages with a large number or a
null were skipped, and the feed exited with 0. `--avro` with such a schema took the same path.

**Cause.** A schema counts as fitting if its values may convert, and each value that didn't was blamed on its message.

**Fix.** A message that decodes under its own Avro schema is not at fault for a field that the dataset refuses. The feed stops, unless it has both `--ignore-unknown` and `--skip-bad`.
JSON in a topic that is read with a registry stops it too.

**Options.** Refusing the wider schema itself would stop feeds whose values all fit, and `long` into `int` has always been allowed on those terms.

**Test.** `RegistryTest.aSoundMessageOfAWiderSchemaOrOfJsonIsNotSkipped`, which failed before.
