# S1893: with a fast clock, an unknown write landed on a newer one

**Found by** a tester, a model.

**How it showed.** A client whose clock ran 8% fast reported `OUTCOME_UNKNOWN` after 13.9 s. Its last attempt then met its deadline of 14 s, and its grace let it pass a newer write.

**Cause.** Three places had their own idea of how clocks drift. Stamps allowed for a fifth, the deadline for a fifteenth, and the writer's and servers' figures of the log's time for nothing.

**Fix.** `Drift.atLeast` is the one allowance. The deadline is four fifths of the writer's 15 s, less the second between log nodes, so 11 s. `WriterClock` and `ClockWitness` count four fifths of the time since their reading.
The writer's first guess, its own wall clock, now gives way to the first useful reading even if it lies within that reading's error. A server whose reading is over 15 s old tells none.

| Option | Why not |
|---|---|
| Ask for no grace near a write's end | Stamps then cover other writes of the key at no cost, but not an erasure or a cut that follows the report |
| Keep 14 s, and report after 18.75 s | It breaks the promise that a write ends in 15 s |
| A new deadline for each attempt | It gains 1.5 s, and must rebuild each batch |

**Cost.** A write now outlasts an outage of the log of about 10 to 11 s, and not 14. In a longer outage of the whole log the writer's figure falls behind by a fifth of it, so writes that were sent before its end are refused sooner.

While the log's time runs at half speed, leaders bring deadlines forward by 8 s and not 10. A tester noted that a writer of 0.6.0, with its 14 s, is then covered less well than before. Its stamps still cover other writes of the key.

**Tests.** `TimedAppendsTest.aWriteIsRefusedOnceItsWriterHasGivenItUp`, whose accepted write moved from 13 s to 10.9 s and whose refused one from 14 s to 11, and `WriterClockTest.aFastClockNeverRunsAheadOfTheLogThoughAnswersAreSlow`.

**Rerun.** Its script no longer shows it, and the control passes, in one run each. It was not run on 0.6.0 here, but the tests failed on that code.
