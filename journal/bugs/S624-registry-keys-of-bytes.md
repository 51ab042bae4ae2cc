# S624: a registry's keys of the schema `bytes` were misread

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Of 256 messages, 255 were skipped, and one was saved under another key.

**Cause.** Confluent's `AbstractKafkaAvroSerializer` writes such a payload without Avro's length, and the feed expected one.

**Fix.** All bytes after the prefix are the key.

**Cost.** None.

**Test.** `RegistryTest.aKeyOfTheSchemaBytesHasNoLength`, which failed with the fix taken out.
