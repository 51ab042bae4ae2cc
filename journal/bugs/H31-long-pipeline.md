# H31: a long redis-py pipeline deadlocked with the gateway

**Found by** a tester, a model.

**How it showed.** It hung for 36 s, and was reset.

**Cause.** The gateway stopped reading while a reply was unsent, and redis-py sends all before it reads.

**Fix.** After a reply has been stuck for 200 ms the gateway reads on, up to the size of one request and within its budget.

**Options.** Failing at once past that limit would also end clients that merely read slowly. So a longer pipeline still stalls
until the connection is closed after 30 s.

**Cost.** None.

**Test.** `LargeRequestsTest.aPipelineMayBeSentWholeBeforeAnyReplyIsRead`.

**Rerun.** Its script no longer shows it, in one run without its variants.
