# H390: `ingest` stopped at a new field if the values lacked the key columns

**Found by** a check from the release archive, with binary keys and a registry's two schemas.

**Cause.** A producer's schema was taken for that of a whole row. A value that fitted an existing schema passed, but a new schema must have the key columns.

**Choice.** The dataset's key columns are put before the value's fields, for `--schema-registry` and `--avro` alike. A dataset without any schema still needs them in the values, since nothing else gives their types.

**Test.** `MessageKeysTest`.
