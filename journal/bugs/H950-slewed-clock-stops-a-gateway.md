# H950: after a clock was slewed, a gateway's writes failed for minutes

**Found by** a tester, a model.

**How it showed.** A gateway's clock was slewed forward by 0.3 s, and its writes then failed after 15 s each.

**Cause.** Its stamps lay in the leader's future, so every attempt was put off. The writer kept its figure of the time, since it took a later figure for a better one.

**Fix.** A writer drops a figure that an answer disproves, and its figure no longer runs ahead ([S951](S951-slewed-clock-hides-an-overtaken-write.md)).

**Cost.** None of its own.

**Test.** `AttemptsTest.aFigureThatAnAnswerDisprovesIsDropped`.
