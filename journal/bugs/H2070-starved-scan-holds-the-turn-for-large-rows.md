# H2070: a starved scan could hold the only turn for large rows

**Found by** a tester, a model, from reading the fix of H1914, which caused it. No release has it.

**Cause.** That fix gave gets and scans one semaphore, with one permit on a small heap. Scans run at the idle rank, so on a full core their holder hardly moves, and gets of any dataset would wait.

**Fix.** Scans and checks have a turn of their own again, as in 0.6.0.

**Cost.** One large scan and the large gets can hold their copies at once, so the turns are not one budget.

**Test.** `LargeMergesTest.aScanThatHoldsItsTurnTakesNoneFromGets`.
