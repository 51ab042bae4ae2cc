# S627: the feed took another context's schema, and blamed the messages

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** With `--skip-bad`, as advised, it saved none of 100 sound messages.

**Cause.** An id is unique only within a context, and the feed asked without a subject.

**Fix.** It asks with `TOPIC-key` or `TOPIC-value`. By the source of Confluent's server, that searches the contexts and then falls back on the id alone. References are fetched in their parent's context, also if they are deleted. No message is skipped under a schema that has read none near it.

**Cost.** A damaged message that is the only one of its schema needs `--confirm=unreadable-avro`.

**Test.** `RegistryTest.takesTheSchemaOfTheTopicsContextAndItsDeletedReferences` and `onlyADamagedMessageIsSkippedAndItLeavesNoSchema`. Each failed with the fix taken out.
