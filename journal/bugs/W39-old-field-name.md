# W39: HGET and HDEL missed a renamed field's old name

**Found by** a tester, a model.

**How it showed.** `HSET` took the old name, `HGET` gave nil for it, and `HDEL` did nothing.

**Cause.** They matched exact names.

**Fix.** They find a field as a write does.

**Cost.** None.

**Test.** `RedisAnswersTest.aRenamedFieldKeepsItsOldName`.

**Rerun.** Its script no longer shows it, in one run without its variants.
