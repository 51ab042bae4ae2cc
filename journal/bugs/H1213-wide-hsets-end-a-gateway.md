# H1213: one pipeline of `HSET`s ran a gateway out of heap

**Found by** a tester, a model.

**How it showed.** 1,000 `HSET`s of 20 fields each, on a schema of 20,000 fields with defaults, ended a gateway of 512 MB.

**Cause.** For its counts, a run kept for every key each field that any of its commands named.

**Fix.** It keeps for each key only the fields that are counted at that key.

**Cost.** None.

**Test.** `RedisCountsTest.aRunKeepsOfEachRowOnlyTheFieldsThatItCountsThere`. The tester's script passed in one run with the fix.
