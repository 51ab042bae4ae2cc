# H1916: consumers of changes ran a gateway out of heap after a push

**Found by** a tester, a model, on release 0.6.0, with `applications/consumers_end_a_gateway_after_a_push.py`.

**How it showed.** A push reset 600 consumers at once, and their snapshots ended the gateway with an `OutOfMemoryError`.

**Cause.** Each call asked for eight pages at once and kept them until its round ended. Only a complete answer was counted.

**Fix.** A call takes each page's room from its client's `PageRoom` before it asks, and a server sends no page that is larger than that. The count
includes the rows' objects. A call waits for room only while it holds none, and an idle call holds none between its polls. [The feed's
entry](../change-feed.md#room-for-pages-and-the-size-of-an-answer) has the options that lost.

**Tests.** `ChangesTest.aCrowdAsksForNoMorePagesThanItsClientHasRoomFor` failed before the fix. `PageRoomTest` has the sharing, and
`ChangesIT.rowsThatNeedMoreThanAPagesUsualRoomAllArrive` the large rows.

**Cost.** A row of over about 1.5 MB may be read twice, and such rows are fetched one page at a time. A server of 0.6.0 ignores the room, so
during an upgrade a page can pass it. Nothing was timed.

**On real processes** the script showed the bug before the fix. After it, the script passed twice and its control once. Two more runs, beside other
clusters on three crowded cores, gave no verdict: not all 600 callers had a first answer within 8 s. Whether the waits for room added to that is not known.
