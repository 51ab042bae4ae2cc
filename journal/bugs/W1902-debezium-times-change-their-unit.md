# W1902: Debezium's times were saved in the wrong unit

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** 09:30 read as 00:00:34.2.

**Cause.** The message's schema names the unit, and was dropped with the envelope. The codec takes a bare count in the dataset's unit.

**Fix.** `ConnectValues` spells each count as ISO-8601 by the message's schema, at any depth and in keys. Without a named unit the feed stops, except at a date. It also stops at a decimal in base64, and at such counts in flattened events that have `__deleted` or `__op`.

**Cost.** A feed with `schemas.enable=false` and a column of times stops, as does a `bigint` that goes to such a column.

**Test.** `ChangeEventsTest`, and `DebeziumIT.timesKeepTheirValuesInOtherUnits`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
