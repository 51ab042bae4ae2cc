# W663: a retried rollback over HTTP went back twice

A tester, which was a model, found it on release 0.4.0.

**How it showed.** The same request without `if_version` was sent twice, and the dataset went back by two pushes.

**Cause.** Nothing in such a request tells a retry from a second rollback.

**Fix.** A request with neither `to` nor `if_version` is refused while a rollback is served, and the refusal names the `if_version` that goes further back.

**Test.** `WayBackTest.aRetriedRollbackThatNamesNoVersionGoesBackOnce`.

**Cost.** A second rollback in a row over HTTP or Python needs `if_version`.
