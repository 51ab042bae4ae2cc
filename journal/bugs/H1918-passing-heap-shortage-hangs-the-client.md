# H1918: after a passing shortage of heap, the Java client's calls hung for good

**Found by** a tester, a model.

**How it showed.** An application's heap was full for a second. The client's threads had ended, and reads with a timeout of 1 s had not returned after 35 s.

**Cause.** An `OutOfMemoryError` ended the reader's loop, Netty's loop, the appender or Kafka's sender. Where a thread lived on, the task that was to schedule the next one was lost.

**Fix.** `HeapShortages` has the rule. Each of the client's threads outlasts the error. A producer whose sender has died is replaced, and its writes end by their deadlines.
A soft reference shows that a shortage may have happened, wherever it was caught. The client then mends each part: connections flush and sweep again, the state is polled anew, each live read gets a timer for its deadline, and the writers' lanes move on.

| Option | Why not |
|---|---|
| Only keep the threads alive | A lost poll still freezes the control state, and a lost flush a connection |
| Build a new client behind the same handles | It is the only complete cure. But the soft reference also gives false alarms, at which calls would fail and a key's writes could be reordered |
| Fail every later call | The application would need a restart, as before |

**Cost.** One more sleeping thread for each client.

**What remains.** A write or a command whose own completion runs out of memory halfway can still lack an outcome. Later calls work. The embedded reader's own tasks are not mended.

**Tests.** `HeapShortageIT` and `AppenderTest.aPassingShortageOfHeapFailsOnlyTheWriteThatMetIt`.

**Rerun.** Its script no longer shows it, and the control passes, in one run each. It was not run on 0.6.0 here, but the tests failed on that code.
