# W656: reads through a Redis pool went backward

**Found by** a tester, a model.

**How it showed.** Sixteen threads shared a pool of redis-py. About 30% of their reads lacked the thread's own acknowledged write.

**Cause.** Each connection had a session of its own.

**Fix.** Each connection's session shares with one for its user on that gateway. A token from `TARN.SESSION` binds only its connection, so that a token from far ahead can't fail everybody's reads. The heartbeat behind a count isn't shared either, since no replica may have it yet.

**Cost.** A read waits for the user's latest write to its partition, whichever connection made it. In a region that is cut off just after such a write, those reads fail with `SESSION_AHEAD`, where a new connection used to get older data. `TARN.UNSHARE` gives a connection the old behaviour. Tokens name all the partitions that the user has touched.

**What remains.** A pool that spans gateways, or outlives a gateway's restart, has more than one session.

**Test.** `RedisSessionsTest`.
