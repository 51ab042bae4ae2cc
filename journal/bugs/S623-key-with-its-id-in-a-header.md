# S623: keys whose schemas are named in headers named other rows

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** By the feed's advice, rows were saved under their key with Avro's length byte before it, and tombstones missed.

**Cause.** Nothing looked at `__key_schema_id`, and a length byte passed for text.

**Fix.** With a registry, both headers are read as Confluent's `DualSchemaIdDeserializer` and `SchemaId` read them, by id or GUID. Without one, such a key is refused. Beside `--avro`, a key is also doubted if it and most keys near it are plain Avro, and `--keys avro` reads those.

**Cost.** Beside `--avro`, text keys that mostly fit Avro by chance, such as single digits, need `--keys text`.

**Test.** `RegistryTest.readsKeysAndValuesWhoseSchemasAreNamedInHeaders` and `MisreadMessagesTest.aKeyInPlainAvroIsNotTakenForText`. Each failed with the fix taken out. The registry was a stand-in.
