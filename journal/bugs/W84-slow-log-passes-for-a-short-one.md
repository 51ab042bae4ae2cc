# W84: a slow log had an earlier release's store served with its gaps

**Found by** a reviewer, a model, by reading. It was shown by a test, and not on a cluster.

**How it showed.** The read of a store's first record timed out. The replica then served that store, with the wrong defaults of
[W57](W57-upgraded-replicas-differ.md), until its next check.

**Cause.** Any failure of that read counted as proof that the log lacks the record, and so that the store is the only copy.

**Fix.** Only the log's answer does. After any other failure the replica asks again, and doesn't serve.

**No bug.** An embedded reader drops such a store without asking whether a server can feed it. It is never the only copy that counts, its rows may be
wrong, and its reads go to the servers meanwhile.

**Cost.** None.

**Test.** `RefetchTest.aSlowLogDoesNotPassForOneThatLacksRecords`, which failed before.
