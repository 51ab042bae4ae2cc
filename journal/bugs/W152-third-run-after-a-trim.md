# W152: a third run of `tarn write --add --id` counted twice after a trim

**Found by** a tester, a model. Runs began at 0, 545 and 810 s, with checkpoints between them. 49 of 50 sums read 2, and the run reported success.

**Cause.** The second run left out the rows that it found in the log ([S47](S47-write-and-spark-replay-old-ids.md)), so their ids weren't renewed. A checkpoint trimmed the first run. The third took the second for the beginning, and sent everything.

**Fix.** A rerun's first row has a window without a start, and a first run's has none. If the earliest send in the log is a rerun's and the 10 minutes before it are trimmed, the run stops before its first row, and names `--confirm`.

| Option | Why not |
|---|---|
| Stop whenever those 10 minutes are trimmed | A plain second run would stop after any push that came just before the first |
| Send left-out rows again, to renew their ids | They are left out because their ids may be forgotten, so they would count twice |

**Cost.** It also stops if the second run left nothing out, which the log doesn't show.

**Test.** `RerunTest.aThirdRunStopsIfTheFirstIsTrimmed`, on a model of the log.
