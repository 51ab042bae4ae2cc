# H113: Redis's ordinary reads of one key were missing

**Found by** a tester, a model: Redisson iterates a map with `HSCAN`, and so does redis-py's `hscan_iter`.

**Fix.** The gateway has every command that Valkey 9.1 lists as a read of one string, bitmap or hash, and `TTL`, `TOUCH` and their like. A hash command on bytes gives `WRONGTYPE`.
`DUMP`, `OBJECT` and `MEMORY` describe Valkey's own encodings, and `LCS` takes two keys, so they stay out.

**Choices.** A server doesn't say when a value expires, so `TTL` refuses a present key of a dataset with a time to live: -1 would be a wrong answer. String commands
act on a record's JSON, as `GET` does, where Valkey would say `WRONGTYPE`. `MATCH` has its own matcher, since a regular expression can take exponential time.

**Comparison.** 40,000 random reads went to a real gateway and to Valkey 9.1.0, in RESP2 and RESP3, with `HRANDFIELD` compared by its shape. They differed only on malformed commands.
Valkey ignores a misspelled `FIELDS`, bad `HSCAN` options on an absent key, and an overflowing `#` offset, all of which Tarn refuses. Of two errors in one command, they sometimes name different ones.

**Test.** `RedisReadsTest`, whose replies were recorded from Valkey.
