# W903: connections to one gateway still count one deletion twice

**Found by** a tester, a model.

**How it showed.** Of 1,000 keys in overlapping pipelines of 16 connections, 4 to 11 gave 1 twice. On 0.4.0 it was 75 to 119.

**Cause.** A run that has lost its claim five times takes its counts as they are.

**Fix.** None yet. It is a part of [W657](W657-redis-counts.md) that stays open.

**Cost.** None.

**Test.** `RedisCountsTest.soItIsAtTwoGateways` shows W657, but no test shows this way to it.
