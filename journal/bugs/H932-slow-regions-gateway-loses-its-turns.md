# H932: a slow region's gateway fails writes, if other regions write the same keys

**Found by** a tester, a model, who tried to break the fix of [S615](S615-abandoned-write-lands-late.md). With links of 980 ms one way, 8 of 17 writes failed there, and none of 31 on 0.4.0.

**Cause,** by reading. A far batch needs up to four round trips, and the batch behind it then passes its 15 s.

Kafka's backoff also let another request take the connection between two attempts, and an answer that came just after the 2 s timeout was lost. Either made a batch miss its turn.

**Fix.** A batch that has been overtaken for 1 s gets its turn, so it needs three round trips. An overtaken batch is sent again at once. A node whose last answer was just in time gets up to 3 s for the next. While a far batch is being put off, the writer doesn't ask for new leaders, since that request took the connection too.

**What remains.** Other regions' batches with those keys still wait during the far gateway's turn. The argument in [S930](S930-closed-client-insists.md) shows that the only other choices are to starve the far gateway or to let an abandoned write undo a newer one.

**Tests.** `WriteOrderTest.aBatchFromTwoSecondsAwayGetsItsTurnAtItsThirdAttempt` and `AttemptsTest`. `WriteOrderTest.nobodyWaitsForAFarGateway` is the expected failure for what remains.
