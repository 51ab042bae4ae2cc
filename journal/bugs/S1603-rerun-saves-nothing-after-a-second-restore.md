# S1603: a discarded run's rerun saved nothing after a second restore

**Found by** a tester, a model, before release 0.6.0. It is a sibling of S974.

**How it showed.** `restore --leave-feeds` discarded run 2, and its rerun was rightly refused. That version was backed up and restored. The rerun then exited with 0 and saved nothing.

**Cause.** The refusal went by the served push. The backup saved the marks that had been left as if they described its rows.

**Fix.** A replica asks the same question for the version that it backs up (`FileRuns.inBackupOf`), and saves such a feed's marks as lost. Marking them lost when the first restore is served
would be simpler, but that restore can be rolled back, and the marks are then right again.

**Test.** `RemadeDatasetsIT.aRerunIsNotSkippedAfterARestoreThatLeftTheFeeds`.
