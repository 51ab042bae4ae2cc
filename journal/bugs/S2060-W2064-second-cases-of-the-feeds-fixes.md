# S2060 to W2064: what a tester found in the fixes of feeds and restores

**Found by** a tester of fixes, a model, on real processes, before release 0.7.0.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S2060 | After a restore, giving up an unfinished run 1 let run 3 shut run 2 out | The order wasn't checked after an unfinished run | It is checked from that run's end, under a confirmation of its own | `FileRunTest.givingUpAnUnfinishedRunGivesUpNoOther` |
| S2061 | A dataset that was made anew twice from one backup didn't await a feed that began in between | Only the backup's own dataset was asked | `SentFeeds.since` adds the namesakes that were deleted later | `NumberedRunsIT.aDatasetThatIsMadeAnewTwiceAwaitsTheFeedsInBetweenAndShowsTheirBacklog` |
| S2062 | A feed that another cluster's backup lacked replaced newer rows of a feed or a push | Only plain writes and patches counted as other writers, and a push dropped the flag | The dataset keeps the flag. Pushes count, and so do feeds' messages once the wait is over | `MoveFromKafkaIT` |
| H2063 | A retry after the announced cut undid an old backup's restore, and the next restore discarded the writes since | The cut was announced before the backup's ids were in the stream | The cut stays early, and is announced afterward. The refusal says what the next restore discards | `SlowRestoreIT.aBackupWhoseNotesLieAmongItsRowsIsReadWhole`, which has its first body again |
| W2064 | The backlog was 0 in a dataset that was made anew | The two datasets' epochs had the same number | An offset that names another dataset is outdated | As for S2061 |

**Cost.** A dataset that was restored from another cluster asks once about each new feed of files, for good.

**Runs.** With the fixes, the five scripts passed.
