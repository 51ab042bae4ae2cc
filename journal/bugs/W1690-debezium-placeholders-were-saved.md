# W1690: some of Debezium's placeholders were saved as values

**Found by** a tester, a model, before release 0.6.0.

**How it showed.** `ingest --unwrap debezium` stopped at the placeholder for an unchanged text. It saved those for arrays of numbers, arrays of UUIDs, `hstore` and hexadecimal bytes over the real value.

**Cause.** The forms had been written from memory.

**Fix.** `Placeholders` has the forms that Debezium's `UnchangedToastedPlaceholder` gives, with those for a geometry and a geography. No connector has run against it, and a placeholder of the user's own choosing is not known.

**Test.** `MessageDecoderTest.eachFormOfThePlaceholderStopsTheFeed`, which failed before. It has the JSON forms only.

**Since [S1900](S1900-update-erases-a-vector.md)** an update from PostgreSQL without a full old row stops the feed, whatever its placeholder is. A custom placeholder still passes from other
databases, and from PostgreSQL in a changed key or an identity of an index. Nothing in a message tells it from a value.
