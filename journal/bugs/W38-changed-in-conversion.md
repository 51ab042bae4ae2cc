# W38: map entries merged, and text and durations changed

**Found by** a tester, a model.

**How it showed.** Maps of two entries were served with one. A union's text was stripped. A `timedelta` lost its seconds.

**Cause.** Readers filled a Java map before the encoder could check it. `Untyped` stripped first. Python scaled in the program's
decimal context.

**Fix.** Parquet, Avro, Spark and ingest give the encoder every entry (`MapEntries`), and it checks keys for UTF-8. Text with
space around it, or none at all, stays text in a union that has a string. Python uses integers, and refuses keys with the same
text.

**Options.** Avro's fast reader makes its own maps and strings, so it is off for schemas with a map or `avro.java.string`.

**Cost.** Such Avro files are read by the slower reader. Not timed.

**Test.** `WholeInputTest`, and two cases in `test_client.py`.

**Rerun.** Two scripts no longer show it. The third stops at the refused map; a copy that accepts the refusal passes, and nobody else has checked that copy.
