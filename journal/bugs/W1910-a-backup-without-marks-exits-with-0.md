# W1910: a backup that was made during a restore lacked the feeds' marks, and exited with 0

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The export named no loss. Its restore was refused later, since the backup didn't say which messages it had.

**Cause.** Servers leave the marks out while a feed is paused or a loss is being accepted, and the export never looked at them.

**Fix.** `SavedMarks` judges the marks with the restore's own code, for a whole backup and for a part. That also finds a feed that began or was replayed during the export. The export keeps the file, names the feeds and exits with 1.
It doesn't wait for the restore, which can take hours, and an export must work without controllers.

**Test.** `SlowRestoreIT.aBackupThatIsMadeMeanwhileSaysThatItLacksTheMarks`. `BackupIT` makes such a backup on purpose, and now confirms it.

**Cost.** The export keeps each partition's marks in memory. It can't know if two parts disagree with each other.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
