# S801: a write landed over 20 s after its caller had gone

**Found by** a tester, a model.

**How it showed.** A gateway reached no log node during its first write to a dataset. The write later undid a newer one.

**Cause.** The gateway asked once whether the caller still waited, and the write could then wait 15 s for the producer to take it.

**Fix.** That of [S615](S615-abandoned-write-lands-late.md), which asks before each attempt.

**Cost.** None of its own.

**Test.** `AbandonedWritesIT.aCallerThatLeavesBeforeItsWriterHasReachedTheLogWritesNothing`.
