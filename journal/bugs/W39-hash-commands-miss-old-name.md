# W39: HGET and HDEL miss a renamed field's old name

**Found by** a tester, a model: report clients.md.

**How it showed.** After a rename with an alias, `HSET` took the old name, but `HGET` gave nil and `HDEL` did nothing.

**Cause, as reported.** `RedisRead.fields` and `RedisWrites.clearFields` match exact names, where `Schemas.target` follows
aliases.

**Open.** No fix has been tried.

**Test.** `RedisAnswersTest.aRenamedFieldKeepsItsOldName` is expected to fail.
