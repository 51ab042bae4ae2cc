# W1080: a new listener kept rows that had expired

**Found by** a tester, a model, as a lead from reading the code.

**How it showed.** In the simulation, a checkpoint was made while the log's clock was ahead, so it held values that had yet to expire. A listener that began afterward was never told of their expiry.

**Cause.** `ChangeFeed` looked for such values only in a restored backup.

**Fix.** It looks in any checkpoint.

**Cost.** With a time to live, each swap that a listener is told of scans the checkpoint once.

**Test.** `EmbeddedAnswersTest.aNewListenerIsToldWhenACheckpointsValuesExpire`, which failed before.
