# H72: the removal of a field failed every read that named it

**Found by** a tester, a model: one that tested the clients and connectors.

**How it showed.** After `feast apply` dropped a feature, all reads of a server with a cached registry failed, for the other features too.

**Cause.** Projections and scores knew only the newest schema. [H55](H55-old-name-in-projections.md) had mended that for renames alone.

**Fix.** They go by the newest schema that has all the names, and so give what a client with that schema reads. Redis's hash commands still
give nil, as `HGETALL` leaves the field out.

**Options.** A fallback in Feast would have left Java, HTTP and Python as they were.

**Cost.** A read that names a removed field and a later one is still refused, and so is any by a server of an earlier release.

**Test.** `ViewTest.aRemovedFieldIsReadAndScoredAsAnOldClientReadsIt`, and
`RedisAnswersTest.aRemovedFieldIsNilAsItIsLeftOutOfTheHash` for what must stay.
