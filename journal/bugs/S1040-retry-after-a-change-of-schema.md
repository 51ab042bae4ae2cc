# S1040: a retried push evicted the good one if the schema had changed in between

A model found it by reading the code, and a test then showed it.

**How it showed.** With `--keep 2`, a good push, a bad one, a new schema and the bad one again left no good version. A first restore of the served rows evicted the previous push too, which a tester had seen once.

**Cause.** A repeat is known by the checksum of its stored rows, and those name their schema. A first restore takes a place so that it can be undone.

**Fix.** Such a version makes room for one more place while it is among the newest. Its rollback still leads to the version that it replaced, since the same keys don't prove the same rows. A checksum without the schema would have to decode every row.

**Test.** `KeptVersionsTest.aRetryAfterAChangeOfSchemaEvictsNoPush` and `aFirstRestoreOfTheServedRowsEvictsNoPush`, which both failed before.

**Cost.** One more base until the next push. After such a retry, the good push is two rollbacks away.
