# H1947: reads fail as `OVERLOADED` on servers with room

**Found** on release 0.6.0 under load, in a region that was cut off across a rollback. No script repeats it. A tester, a model, also saw two such failures on idle servers.

**Likely cause.** `ReadService.Aside.fetch` answered `OVERLOADED` if a wait for a session or a version outlasted the read's time. `Cutoff.guessAbove` takes that answer for a
cutoff, so the client may keep other reads back. Nobody has shown that this caused the failures under load.

**Fix.** That check is gone. Only a line refuses a read for its time, and only one that has waited in it for a place.

**Test.** `RefusedReadsTest.aReadWhoseTimeEndsAsItWaitsForItsSessionIsNoSignOfAnOverload` failed before. It shows only the server's part. **The first case was not rerun on real processes.**

**Cost.** A server with room answers a read whose caller has just left.

**The client's half.** A client no longer guesses a cutoff from the refusal of a call that asked to wait, or from a bare `OVERLOADED` that came after the read's deadline. That also covers servers of 0.6.0, and a server whose room
for waiting reads is full. `OverloadTest.refusalsOfReadsThatWaitForTheirSessionKeepNoOtherBack` had 68 other reads refused before. Guessing nothing from a late `ShedException` too cost goodput: 77% in place of 94% on 30 simulated servers.
