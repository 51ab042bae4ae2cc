# S930: a closed Java client's write lands on top of a later one

**Found by** a tester, a model.

**Cause,** by reading. A Java client's attempts have no stamp ([S615](S615-abandoned-write-lands-late.md)), and `close` returns after 1 s without waiting for that attempt's deadline.  Release 0.4.0 has it too.

**Open.** Stamping every attempt cured it, but failed two fault tests. Having `close` wait out the deadline was not tried.

**Test.** `AbandonedWritesIT.whatAClosedWriterLeftWithAPausedLeaderUndoesNothing`, which is expected to fail.
