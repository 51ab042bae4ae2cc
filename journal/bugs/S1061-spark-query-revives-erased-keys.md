# S1061: a Spark streaming query of an export wrote erased keys into another dataset

The known issues admitted it, and the test below showed it.

**Cause.** Only Spark's pushes looked at their input files.

**Fix.** The sink checks each micro-batch that was read from exports, after it has stored the batch and before it sends a row.

**Test.** `SparkExportsIT`.

**Cost.** The driver reads the first line or header of each JSON or Avro file of a batch.
