# S621: Spark called a batch saved although a file of its rows was empty

**Found.** A testing model found it in release 0.4.0, with `emptied_stored_batch_loses_rows.py`. Of 1,000 sampled keys, 914 were absent.

**Cause.** Spark's listing skips an empty file, and nothing recorded how many rows were stored.

**Fix.** The sink records the count, and compares it before it sends. A short batch is computed anew if none of it was sent or its rows may repeat. Otherwise the query stops.

**Test.** `SparkStreamIT.aBatchThatHasLostStoredRowsIsNotCalledSaved`.

**Cost.** One more small Spark job for each batch, which was not timed.
