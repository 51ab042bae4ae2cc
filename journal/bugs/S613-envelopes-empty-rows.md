# S613: envelopes emptied rows, a stopped feed changed the schema, and a struct's key missed its row

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** By the feed's own advice, Debezium's messages left rows of nulls. With a registry, their fields joined the schema although nothing was saved. A lone tombstone with the key `Struct{id=a}` deleted nothing.

**Cause.** `--ignore-unknown` left out all of a message's content without asking. Schemas were registered before a message was decoded, and those of `--avro` at the start. A struct's text passed for a plain key.

**Fix.** `EmptyRows` stops at an envelope, and where `--replace` would keep none of a message's fields. A message is first decoded under the planned schema, which is registered only if that gives a write. A struct's key is doubted, and is read once a row or `--keys struct` shows its form.

**Limits.** A sound message's schema stays if its batch is then refused for another reason, such as a grown topic.

**Cost.** `--confirm=empty-rows` is needed for rows that look like envelopes. An empty topic no longer registers the schemas of `--avro`.

**Test.** Four cases of `MisreadMessagesTest`, from `anEnvelopeIsNoRow` on, and `RegistryTest.anEnvelopeOrAMessageThatIsNotWrittenLeavesNoSchema`. Each failed with the fix taken out. `trials/bugs/ingest_refusals_and_ways_on.py` runs them on real processes.
