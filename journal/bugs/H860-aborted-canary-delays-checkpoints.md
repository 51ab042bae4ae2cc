# H860: each aborted canary put the next checkpoint off

A tester, which was a model, found it on release 0.4.0.

**How it showed.** It was found by reading the code, and shown only in a unit test.

**Cause.** An abort serves the old base under a new number, and its age was then counted from that record.

**Fix.** The version keeps its base's age.

**Test.** `ReleasesTest.anAbortedCanaryDoesntPutOffACheckpoint`.

**Cost.** None.
