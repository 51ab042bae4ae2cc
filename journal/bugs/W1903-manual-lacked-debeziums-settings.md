# W1903: with the manual's settings, truncated rows stayed and nulls read as defaults

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** A real connector sent no event for a `TRUNCATE`, and sent 5 for a null in a column with `DEFAULT 5`.

**Cause.** Those are the defaults of Debezium and Kafka Connect. No test had run them.

**Fix.** The manual has the settings, and excludes deferrable keys. The events themselves are wrong without them, so the feed can't tell.

**Cost.** CI installs PostgreSQL and the connector.

**Test.** `DebeziumIT` reads its settings from the manual, and compares the dataset with the table.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
