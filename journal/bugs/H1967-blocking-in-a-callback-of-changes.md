# H1967: a blocking call in the callback of `changesAsync` hung the Java client

**Found by** a tester, a model, on release 0.6.0, from another's lead.

**Cause.** The answer completes on the client's loop, which the blocked call and its timeout both need.

**Fix.** The result is a `ReadFuture`, which refuses a wait on that thread with `INVALID`. A blocking write is refused there too, before it is sent. Waiting
there for a future of `admin()` or of `writeAsync` still hangs.

**Test.** `ChangesIT.aBlockingCallInAnAnswersCallbackIsRefused` failed before the fix.

**On real processes** the tester's script showed the bug. After the fix, the script and its control passed.
