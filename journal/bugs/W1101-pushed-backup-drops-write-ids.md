# W1101: a pushed backup loaded no write ids, and dropped those of a restore

**Found by** a tester, a model. A retry took a sum of 10 to 20. It is what the first fix of W520 left.

**Cause.** Only `tarn restore` carried the ids, and every pushed export cleared the [origin](../origins.md) of the last restore.

**Fix.** `tarn push` carries them into a dataset that takes streamed writes. An export of the served version keeps that version's origin.

**Test.** `BackupIdsIT`, and `OriginsTest.overAnExportOfARestoreThatIsPushedBack`.

**Cost.** The push reads the backup once more.
