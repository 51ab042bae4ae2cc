# W1382: a Redis pipeline counted an erased key as if its writes took effect

**Found by** a tester, a model.

**How it showed.** `HSET`, `HSET` and `DEL` of an erased key gave 1, 0 and 1 in a pipeline, but 1, 1 and 0 one by one.

**Cause.** The gateway applies its own and rival writes to the row that it read, and an erased key read like any absent one.

**Fix.** The counting read of [W1217](W1217-counts-of-an-unfinished-row.md) also tells that a key is erased, and no write then starts its row. A dataset of bytes that has erasures is read through a view for that, or without one if a server of 0.4.0 refuses it.

**Cost.** None was measured. During a rolling upgrade the old count can still show.

**Test.** `RedisClientsIT.anErasedKeyCountsAsAbsentWhateverIsWritten`, for records and for bytes.

**Rerun.** The tester's script showed it before the fix, and not after, in one run each.
