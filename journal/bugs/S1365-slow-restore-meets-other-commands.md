# S1365: a slow restore reached a later dataset of its name, or overlapped another restore

**Found by** a tester, a model.

**How it showed.** With `--leave-feeds`, a restore that was still reading its backup replaced the writes of a dataset that had been made anew. It could also be served over another restore that had just set the feeds back, so that their input counted twice.

**Cause.** It checked the dataset only at its start, and began its push by name.

**Fix.** It checks the dataset's id, its group and its paused feeds again as of its cut.

**Tests.** `SlowRestoreIT.itStopsIfItsDatasetJoinsAGroupOrIsMadeAnew` and `oneThatLeavesTheFeedsStopsIfAnotherHasSetThemBack`.

**Cost.** None.
