# H1022: an event that the client refuses stuck in Spark's stored batch

**Found by** a tester, a model, from reading the code. The test below then showed it.

**How it showed.** The corrected query failed at each start. `ingest` stopped at such an event without naming it, or saving the messages before it.

**Cause.** Only `tarn write` asked `Sendable` beforehand.

**Fix.** Spark asks before it stores a row, and `ingest` for each message.

**Cost.** `ingest` builds each write's record once more.

**Test.** `SparkStreamIT.anEventThatTheClientWouldRefuseIsNotStored` and `MergingFeedsIT.aFileWithAnEventThatTheClientWouldRefuseSavesNothing`, which failed before the fix.
