# H1947: reads fail as `OVERLOADED` on servers with room

**Open.** It was seen on release 0.6.0 under load, in a region that was cut off across a rollback. No script repeats it. A tester, a model, also saw two such failures on idle servers.

**Likely cause.** `ReadService.Aside.fetch` answers `OVERLOADED` if a wait for a session or a version outlasts the read's time. `Cutoff.guessAbove` takes that answer for a
cutoff, so the client may keep other reads back. Nobody has shown that this caused the failures under load.

**Why it is open.** No fix has landed, for lack of time and of a script.

**Test.** `RefusedReadsTest.aReadWhoseTimeEndsAsItWaitsForItsSessionIsNoSignOfAnOverload` is expected to fail. An idle server answers `OVERLOADED` to a read that has 10 ms left and
waits 20 ms for its session, and `BEHIND` if it has 100 ms. The test shows only the server's part. No test shows the client keeping reads back, or the cut and the rollback.
