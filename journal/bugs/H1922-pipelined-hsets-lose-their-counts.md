# H1922: a crowd of pipelined `HSET`s was saved, but answered with `OUTCOME_UNKNOWN`

**Found by** a tester, a model.

**How it showed.** A third of 150,000 replies said that the count wasn't known, with no fault.

**Cause.** A server checked for room for each key and its write, but took only the key's. The writes then found none.

**Fix.** A watch names the size of each write, and reserves that as it begins. A key takes the larger of what is reserved and what it holds (`KeyRoom`), so a reserved write always fits. A fifth of the room is left for others' writes to watched keys.

**Cost.** Half as many counts are admitted at once, and the others wait or are refused before anything is written. A gateway of 0.6.0 names no sizes, so its large values can still lose their counts.

**Test.** `CountsTest.everyWatchThatIsAdmittedGivesItsCount`.

**Rerun.** Its script no longer shows it, and the control passes, in one run each. It was not run on 0.6.0 here, but the tests failed on that code.
