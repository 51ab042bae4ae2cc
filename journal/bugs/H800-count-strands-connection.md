# H800: an `HSET` just before the log stopped made its connection's reads fail

**Found by** a tester, a model.

**How it showed.** 4 of 40 connections got `SESSION_AHEAD` until the log was back.

**Cause.** The count's heartbeat raised the connection's session, and no replica ever got it.

**Fix.** The count's read has a session of its own. What it then sees is shared with the connection, and the heartbeat's position isn't.

**Cost.** None.

**Test.** `RedisSessionsTest.theEndOfTheLogThatACountWaitsForBindsNoLaterRead`.
