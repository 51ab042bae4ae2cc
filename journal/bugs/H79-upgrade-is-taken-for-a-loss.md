# H79: a rolling upgrade from 0.1.0 was taken for a loss

**Found by** a tester, a model, who read the fix of [O4](O4-answers-without-lost-records.md).

**How it showed.** With one server down, the partitions that an upgraded log node led refused writes until that server returned.

**Cause.** A log node of 0.1.0 answers, but tells no ends, and its missing ones were taken for 0.

**Fix.** That of [H78](H78-restart-is-taken-for-a-loss.md): only an end that a holder has told as exact counts.

**Cost.** None.

**Test.** `LossWatchTest.norDoesOneOfTheFirstReleaseWhichTellsNoEnds`, which fails without the fix. The tester's script no longer shows it.
