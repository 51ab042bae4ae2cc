# W74: `tarn explain` called a put that had lost its tie applied

**Found by** a tester, a model.

**How it showed.** Reads were right. The explanation had the served put as replaced, and the loser as applied.

**Cause.** The command replays a key's writes by the replicas' rules, and the rule for `tarn.ties` had not been added there.

**Fix.** It keeps the row that a put competes with, and asks the same `OrderColumn.losesTie`.

**Cost.** Nothing.

**Test.** `KeyHistoryTest.aPutThatLosesATieIsLate`, which failed before.
