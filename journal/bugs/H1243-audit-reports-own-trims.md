# H1243: the audit took the janitor's trims for lost records

**Found by** a tester, a model, on busy cores with short checkpoint ages.

**Cause.** The audit compared the log's answers with the state from before it asked.

**Fix.** It judges trims and pushes by the state after the answer.

**Test.** `ControllerTest.aSlowAuditTakesNoTrimOfTheJanitorsForALoss`.

**Cost.** None.
