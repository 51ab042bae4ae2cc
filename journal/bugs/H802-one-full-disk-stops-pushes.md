# H802: one nearly full log disk refused every push, though that node's death refused none

**Found by** a tester, a model, with 3% of one disk free.

**Cause.** Controllers demand room for a push on every log node that plays.

**Fix.** That of [H682](H682-one-full-log-disk.md). A benched node isn't measured, so pushes go on as if it were down. With 5 to 10% free the node still plays and pushes are still refused.
That is meant, since a push must not be what costs the log one of its copies.

**Test.** That of H682. The tester's script passed in one run.
