# H31: a long Redis pipeline deadlocks

**Found by** a tester, a model: report clients.md.

**How it showed.** 4,000 gets and 4,000 sets of 4 KB in one redis-py pipeline hung for 36 s, and the connection was reset.

**Cause, as reported.** `Connection.advance` stops reading while a reply is unsent, and redis-py sends all before it reads.

**Open.** No fix has been tried.

**Test.** `LargeRequestsTest.aPipelineMayBeSentWholeBeforeAnyReplyIsRead` is expected to fail.
