# S33: a piped backup forgot its age, and any backup that of its last writes

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** After a restore from a pipe, an older push was accepted and dropped saved writes. So it was for writes saved
while the export ran.

**Cause.** S28's fix read the mark only from one plain file, and took the time before the scan.

**Fix.** The mark is read from every opened Avro file. A push that finds one only after it began starts again with it. The time
has a fixed width, and is written when the export ends.

**Options.** Opening a pipe before the push begins would take the cut after a slow query had read its inputs. Refusing a piped
backup would leave it to the operator.

**Cost.** A restore from a pipe or several files leaves an aborted push in `tarn versions`.

**Test.** `BackupIT.aPipedBackupIsAsRecentAsTheEndOfItsExport`.

**Rerun.** Its script no longer shows it, in one run without its variants.

**Without the fix.** The test failed without either half: with no age at all, and with one from before the scan.
