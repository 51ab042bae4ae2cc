# H1511: deleted datasets stayed in the log nodes' metrics

**Found by** a tester, a model.

**Cause.** `WriteRates` made two counters for each dataset and user, and never removed them.

**Fix.** Every 10 s it removes those whose dataset the control state lacks. Doing that once at the deletion would miss an append that races with it.

**Test.** `WriteRatesTest.aDeletedDatasetLeavesTheMetrics`.
