# W1021: a registry's rules were ignored

**Found by** a tester, a model, from reading the code. The test below then showed it.

**How it showed.** A message was saved as it was sent, though its schema told readers to decrypt it.

**Cause.** `SchemaRegistry` didn't read `ruleSet`.

**Fix.** The feed stops at an enabled transform that applies on reading, unless `registry-rules` is confirmed. Conditions and migrations change no value of a reader that uses the writer's schema, so they pass.

**Cost.** None.

**Test.** `RegistryTest.aSchemaWhoseReadersMustTransformItsValuesStopsTheFeed`, which failed before the fix. It uses a stand-in, and no real registry was run.
