# W52: a client answered for a new version without the column that its push added

**Found by** a tester, a model. It came with the fix of W30.

**How it showed.** After a pause of a few seconds, a gateway gave a session rows of the new version, its own write included,
without the new column.

**Cause.** The client waited until its state had the schema that a value names. It could have that as one that isn't shown, and
then decoded under the older schema.

**Fix.** While a state has unshown schemas, an answer of a version that it lacks waits for that version. A schema that a value
names is shown in that answer, in embedded readers and their listeners too, since a writer can have it shown without a new
version. A server takes the schema that the caller shows for a projection or a score.

**Options.** Waiting until the named schema is shown would never end for a value from a writer of an earlier release.

**Test.** `UnshownSchemasTest`, both of whose cases failed before.

**Rerun.** Its script no longer shows it, in one run without its variants.
