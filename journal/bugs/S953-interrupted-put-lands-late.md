# S953: an interrupted Java put reported an unknown outcome, and then undid a later write

**Found by** a tester, a model.

**How it showed.** A caller timed a blocking `put` out by interrupting its thread. The call threw `OUTCOME_UNKNOWN` at once, the key was written through a gateway, and the put then landed on top.

**Cause.** `TarnClient.await` gave that error at any interrupt, while the client went on trying. The manual promises that a write can't land after a newer one once its outcome is called unknown.

**Fix.** `await` waits for a write's own outcome through an interrupt, and leaves the thread interrupted. Giving the write up instead would need the exact turns that slow other regions ([S930](S930-closed-client-insists.md)).

**Cost.** An interrupt no longer shortens a write. Each call makes one more future.

**Test.** `WriteStallTest.anInterruptedCallerStillGetsItsWritesOutcome`, which failed before.
