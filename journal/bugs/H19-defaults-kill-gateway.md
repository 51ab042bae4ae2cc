# H19: one small write with large defaults ended a gateway

**Found by** a tester, a model.

**How it showed.** A request of 400 KB ran it out of heap.

**Cause.** All rows were encoded before their size was checked.

**Fix.** HTTP, `MSET` and `RecordDataset` count each write as it is encoded. A gateway's limit is that of a request.

**Options.** The encoded rows are not reserved from the gateway's budget, so many such requests at once are bounded only by the
event loops and the client's queue.

**Cost.** None.

**Test.** `LargeRequestsTest.aWriteIsRefusedWhileItsRowsAreEncoded`.

**Rerun.** Its script no longer shows it, in one run without its variants.
