# H59: fastavro couldn't open an Avro export

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** It failed with `UnicodeDecodeError`.

**Cause.** S28's fix put binary bytes into the file's metadata. Avro allows that, but fastavro decodes all of it as UTF-8.

**Fix.** The mark is in Base64.

**Cost.** None. No release wrote the binary form.

**Test.** `BackupIT.aRestoredVersionKeepsItsEventTimesAndRefusesAnOlderPush`, which fails at the check for UTF-8 with the fix undone.
