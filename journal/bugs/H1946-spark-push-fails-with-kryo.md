# H1946: no push from Spark worked with Kryo

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Every task failed with "Unable to create serializer".

**Cause.** Tasks returned a Java record, which Spark's Kryo can't serialize.

**Fix.** Tasks return bytes. The streaming sink returns nothing from its tasks, and needed no change.

**Test.** `SparkWriteIT` and `SparkStreamIT` run with Kryo, and `SparkExportsIT` with the default.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
