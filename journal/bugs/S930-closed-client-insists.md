# S930: a closed Java client's write lands on top of a later one

**Found by** a tester, a model.

**Cause,** by reading. A Java client's third attempt has no stamp ([S615](S615-abandoned-write-lands-late.md)), and `close` returns after 1 s without waiting for that attempt's deadline. One busy key exposes its whole batch. It showed in 5 of 6 rounds.

**Open.** No fix has been tried.

**Test.** `AttemptsTest.everyAttemptOnABusyKeyCanBeStopped`, which is expected to fail.
