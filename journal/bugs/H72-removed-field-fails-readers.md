# H72: the removal of a field failed every read that named it

**Found by** a tester, a model: one that tested the clients and connectors.

**How it showed.** After `feast apply` dropped a feature, all reads of a server with a cached registry failed, for the other features too.

**Cause.** Projections and scores knew only the newest schema. [H55](H55-old-name-in-projections.md) had mended that for renames alone.

**Fix.** Each field goes by the newest schema that has it. Redis's hash commands still
give nil, as `HGETALL` leaves the field out.

**Options.** A fallback in Feast would have left Java, HTTP and Python as they were. The first fix took one schema for all the names. A tester, a
model, showed that the other fields then lost their later types, symbols and nested fields.

**Cost.** A server of an earlier release still refuses such a read.

**Test.** `ViewTest.aRemovedFieldIsReadAndScoredAsAnOldClientReadsIt`, `theFieldsBesideARemovedOneKeepTheirNewestTypes`, and
`RedisAnswersTest.aRemovedFieldIsNilAsItIsLeftOutOfTheHash` for what must stay.

**Rerun.** Its script no longer shows it, in one run without its variants.
