# S525, S526: a restore lost messages when other commands changed its feeds meanwhile

**Found by** an independent tester (a model). No release had them.

- **S525.** A group's restore cut each member only after the one before had loaded, and set back only the feeds that it had seen at its start. So it discarded later writes, and a feed that had begun meanwhile didn't send them again.
  It now stops the feeds of all members and takes all cuts first. After each cut it checks that it has set back every feed, and otherwise aborts.
- **S526.** A restore woke every waiting feed, also one that a second restore had set to other marks. It now wakes only the epochs that it began, and otherwise fails and asks to be run again.
  It does the same if the dataset was rolled back before the earlier versions were retired.

**Tests.** `BackupIT.feedsThatAFailedRestoreSetBackCountNothingTwice` covers the late feed and the second restore. No test covers the order of a group's cuts, or the rollback.
