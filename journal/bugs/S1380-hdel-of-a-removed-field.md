# S1380: HDEL of a removed field was acknowledged, and cleared nothing

**Found by** a tester, a model.

**How it showed.** After a field was removed from the schema, `HSET` of it was saved, but `HDEL` wrote nothing. Projections still gave the value, and so did `HGET` once the field was added back.

**Cause.** `HDEL` left out the names that the newest schema lacks, while other writes take any schema that has them.

**Fix.** It also sets each removed field to null, in a write of its own, since no one schema need have them all. Such a field isn't counted, as `HGET` doesn't show it.

**Cost.** `HDEL` of a removed field that couldn't be null is now refused, as it was before the removal.

**Test.** `RedisAnswersTest.butHdelClearsItForWhenItComesBack`.

**Rerun.** The tester's script showed it before the fix, and not after, in one run each.
