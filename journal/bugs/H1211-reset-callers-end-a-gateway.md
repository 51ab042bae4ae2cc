# H1211: callers that timed out in a stall of the log ran a gateway out of heap

**Found by** a tester, a model.

**How it showed.** 32 Jedis threads sent `HSET`s of 1 MiB while the log was paused for 14 s. The gateway ended in 2 of 2 runs.

**Cause.** A reset freed the connection's share of the budget, while its command still held the bytes.

**Fix.** The requests under way count until they end.

**Cost.** Large requests may wait for room that a gone caller's command holds. Requests of under 32 KiB are still outside the budget.

**Test.** `LimitsTest.aRequestWhoseCallerHasResetItsConnectionCountsUntilItEnds`. The tester's script passed in one run with the fix.
