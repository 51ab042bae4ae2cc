# W667: a backup that 0.3.0 made of a patched version counted late events twice

**Found by** a tester, a model, with unchanged programs of 0.3.0 on a cluster of 0.4.0.

**Cause.** The old export knew only the full push's time for events.

**Fix.** Programs of 0.3.0 are [refused](../old-programs.md#refusing-030).

A file that such a program has already made doesn't say which keys have which events. So its push records that, and a write of an event from before the export is refused (`ExportMarks`).
A backup is known by the marks that later servers put first, so one from a cluster of 0.3.0 loads as before. An Avro export has no such sign.

**Cost.** The programs must be upgraded before the cluster. After a push of any Avro export of 0.3.0, earlier events are refused, even if it had no patch.

**Test.** `TransportTest.refusesAProgramWhoseHelloNamesNoFormat` and `OldProgramsTest`. `OldBackupIT` was expected to fail until the second fix.
