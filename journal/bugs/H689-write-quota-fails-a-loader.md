# H689: a low write quota fails a lone `tarn write` halfway

**Found by** a tester, a model, in release 0.4.0.

**Cause.** `Writer.room` waited only for earlier debt, and the loader then sent a megabyte whatever the quota was. Batches that waited for a controller or a new leader also reached the log all at once.

**Fix.** `tarn write`, `tarn ingest` and Spark end a batch at one second of the quota. Under a quota, `room` also waits while more than that is unsaved.

**Cost.** Under a quota, a loader is slower than the quota if a save takes over a second or two.

**Test.** `OutagesIT.aWriteQuotaSlowsALoneLoader`, which was an expected failure.
