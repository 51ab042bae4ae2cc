# H904: writes that waited for the log made batch-gets fail

**Found by** a tester, a model.

**How it showed.** With the log paused and 160 writers, reads waited 10 s and got 429.

**Cause.** The fixes of S638 and H681 had writes draw on the same budgets as reads.

**Fix.** Writes have their own budgets for parsed JSON and encoded rows.

**Cost.** All budgets together are now half of the heap.

**Test.** `LargeRequestsTest.writesThatGrowWaitForRoomAndAreThenSaved`.
