# W63: a first push that was joined with another schema served nulls

**Found by** a tester, a model.

**How it showed.** A held first push had `CITY`, and a writer brought `city` meanwhile. After the activation the column was null
in every row. A long under a double was rounded.

**Cause.** The fix of W54 stopped checking a schema against an unshown first one. The join that should make up for that paired
columns as input is paired, in any letter case, while stored values are read by name.

**Fix.** `SchemaJoin` holds the joined schema to the rules for evolution and for renames against each of the push's, with no
waiver.

**Options.** Adding an alias for each other spelling would save some of these pushes, but not those with other types. A second try
of the push fits.

**Cost.** Such a push is aborted.

**Test.** `PushSchemasTest.aFirstPushJoinsASchemaOnlyIfItsValuesReadAsTheyWere`, which failed before.
