# W979: a second pushed backup didn't bring its files' inputs

**Found by** a tester, a model. A rerun of the last input took a sum of 11 to 21.

**Cause.** `BackupFeeds.noteInputs` passed over a feed whose name the dataset had.

**Fix.** It adds the inputs that the feed lacks.

**Test.** `BackupIdsIT.aSecondPushedBackupBringsItsInputsToo`.

**Cost.** None.
