# W1020: `--at` took a time without a zone for UTC

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A local timestamp, a date and text without an offset were all accepted. Events within the zone's offset of a push's as-of time would be left out or count twice.

**Cause.** `Times.toInstant` assumes UTC.

**Fix.** `write`, `ingest` and Spark refuse such a time, unless `utc-times` is confirmed.

**Cost.** Jobs whose times are in UTC without saying so need that confirmation.

**Test.** `RowWritesTest.anEventTimeWithoutAZoneIsNotTakenForUtcUnasked`, which failed before the fix.
