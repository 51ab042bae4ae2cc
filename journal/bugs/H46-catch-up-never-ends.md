# H46: after a pause a region never caught up with its stream

**Found by** a tester, a model: the test of the core after the first fixes.

**How it showed.** Servers that were paused for 20 s under a steady stream stayed 10 to 25 s behind.

**Cause.** A replica that far behind copies from a peer, under the budget for rebuilds. Its own lag lowered that budget to the
floor, which was below the stream's rate.

**Fix.** A replica that has begun to serve catches up outside both servers' budgets, as it already did from a leader or the log.
One that doesn't serve yet is paced only up to where its peer stood when it began, since it would otherwise never serve under such
a stream. An embedded reader stays paced.

**Options.** Leaving such replicas out of the measure of strain would not help while reads keep the budget low.

**Cost.** A region that returns takes one chunk at a time for each replica from its peers, however their reads fare.

**Test.** Two cases in `RebuildTest`, which failed before their fixes. The tester's script no longer shows it.
