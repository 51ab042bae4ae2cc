# H1215: Feast's async reads all failed for 40 s of a frozen gateway

**Found by** a tester, a model, by reading.

**How it showed.** Against a socket that never answers, ten reads in a row timed out after 0.6 s, and none went to the second gateway.

**Cause.** They ran the blocking client on threads. A thread can't be cancelled, so the client never learned that its callers gave up.

**Fix.** They use `AsyncClient`, which counts cancelled calls against a silent gateway.

**Cost.** Answers are now decoded on the event loop. That was not timed.

**Test.** `test_async_reads_with_deadlines_leave_a_frozen_gateway`, which failed before.
