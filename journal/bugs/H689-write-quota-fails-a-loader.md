# H689: a low write quota fails a lone `tarn write` halfway

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. `Writer.room` waits only for earlier debt, and the loader then sends a megabyte whatever the quota is.

**Open.** No fix has been tried.

**Test.** `OutagesIT.aWriteQuotaSlowsALoneLoader`, which is expected to fail.
