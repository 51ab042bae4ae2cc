# W12: after a machine's suspension, lag is understated and a shortened token goes backward

**Found by** a tester, a model: report review.md, and report leads.md.

**How it showed.** A server that woke from a suspension gave a session an older value than it had seen. An embedded reader
and a `ReadCache` lacked a write of 30 s before, and reported a lag under 1 s.

**Cause, as reported.** `ThreadLoop.clockMs` is `System.nanoTime`, which stands still in a suspension. A shortened token
leaves positions out, and relies on the replica's lag for them.

**Open.** No fix has been tried.

**Test.** `LargeTokenTest.aReplicaThatUnderstatesItsLagTakesNoSessionBackward` is expected to fail. The lag itself has no
test: it takes a process whose monotonic clock can be stopped from outside.
