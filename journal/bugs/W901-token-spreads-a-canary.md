# W901: one Redis token made all of another region's gateway read the canary

**Found by** a tester, a model.

**How it showed.** After one read with a token from the canary's region, 20 of 20 other connections read the canary.

**Cause.** The fix of W656 shared the version of every read.

**Fix.** A version isn't shared if only the token led to it.

**Cost.** None.

**Test.** `RedisSessionsTest.aTokenBindsOnlyItsConnectionWhichGoesOnSharing`.
