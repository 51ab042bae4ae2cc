# H1129: many Redis pipelines that delete the same keys became slow

**Found by** a tester, a model, who tried to break the fix of [W903](W903-one-gateway-counts-twice.md).

**How it showed.** On a crowded machine, 80 connections with 25 overlapping `DEL`s each took 31 s, and 2.4 s before that fix.

**Cause.** Such pipelines take turns, and each turn lasted through a read and a save.

**Fix.** A turn ends once its writes are sent.

**Cost.** The pipelines still go one after another, at one read each. That is kept as the cost of exact counts. The script was not run again.

**Test.** `RedisCountsTest.aTurnEndsOnceItsWritesAreSent`.
