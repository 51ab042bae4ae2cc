# W1972: a backup that ran while a held push was activated restored values without their column

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The held push brought a column, and a writer filled it during the backup. In a dataset that was made from the backup, a key's row depended on the other keys of the call, and writes of the column were refused.
An export to JSON Lines across the activation left the values out, and exited with 0.

**Cause.** An export notices a new schema by the number of schemas, and an activation only shows one that is there. Of two parts with the same number, a restore could also take the definition of the earlier.

**Fix.** An export that began beside an unshown schema asks at its end whether that is shown by now, and then starts over. A restore goes by the part that shows the most.

**Test.** `BackupIT.aBackupShowsTheColumnsOfAPushThatIsActivatedMeanwhile`.

**Cost.** Such an export is made twice, and one with `--of-version` fails and must be run again. A backup that 0.6.0 made in this way needs `tarn dataset schema` after its restore.

**Runs.** The tester's script showed the bug on 0.6.0. With the fix it passed.
