# S103: with the newer Avro schema, `--skip-bad` dropped the older producers' messages

**Found by** a tester, a model. Values with and without a new last field alternated, as in a rolling deploy. The feed asked for the newer schema, and then dropped 4 of 10 messages, with exit status 0.

**Cause.** A value that ends early counted as damaged. No options could read such a stretch whole. It is a rest of [S68](S68-skip-bad-drops-new-field.md).

**Fix.** A value that ends between two fields of the outermost record stops the feed, and is never skipped. `--avro` may be repeated, and a value is read under the schema that it fits exactly. If two read it differently, the feed stops.

| Option | Why not |
|---|---|
| Read the missing fields as defaults, or as not set | If the new field was inserted before one of its type, the old values end early too, and would be saved in the wrong column |
| Only stop | The user would have to switch schemas at every message |

**Cost.** Each value is read under every given schema. A value that is cut just at a field's end needs Kafka's tools to get past.

**Test.** `ScreenTest.skipsNoAvroValueOfAnEarlierSchemaAndReadsItOnceThatIsGiven` and `stopsAtAnAvroValueThatTwoSchemasReadDifferently`.
