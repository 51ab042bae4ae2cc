# W1217: Redis miscounted a row that lacked a required field

**Found by** a tester, a model, who tried to break the fix of [W657](W657-redis-counts.md). A reviewer then noticed that a new test had been changed to avoid it.

**How it showed.** Under a schema with a required field, the same `HSET` of another field counted 1 each time. Racing connections counted 13 changes for 6.

**Cause.** A count starts from a read, and such a row reads as absent. So the gateway couldn't know which fields it already had.

**Fix.** The counting read sets a flag, `View.Fields.hiddenToo`. A server then describes such a row by a bit for each field that was asked for (`HiddenRows`), and the gateway counts it like any other row.
That replaced the gateway's separate tracking of unfinished rows. `DEL` of such a row now gives 1, as it does in Redis after an `HSET`, though `EXISTS` gives 0 before it.

**Cost.** A get request has a new flag, in a byte that a server of 0.4.0 ignores beside a view. So during a rolling upgrade the row may still count as absent. Other reads test the flag only for keys that are absent or merged. That was not timed.

**Tests.** `RedisClientsIT.aRowThatLacksARequiredFieldCountsEachChangeOnce`, which was the expected failure, and `andHasItsDefaultsThoughNoReadShowsIt`.
