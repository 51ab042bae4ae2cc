# W672: a `PUT` that lost a race was confirmed with the other's time to live

**Found by** a tester, a model.

**How it showed.** Two callers created one name at once, with 2 s and 30 days. Both got 200.

**Cause.** The settings were compared only before the definition, when no dataset existed yet.

**Fix.** They are compared again with the dataset that the definition ended on.

**Cost.** None.

**Test.** `LateChangesTest.aDefinitionThatLosesARaceIsNotConfirmedWithTheOthersSettings`.
