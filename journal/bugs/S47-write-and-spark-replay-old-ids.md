# S47: a long replay by tarn write --id or Spark deleted live keys

**Found by** a tester, a model, who read it in the code beside [S35](S35-long-replay-with-ids.md).

**How it showed.** Rows of over 10 minutes ago and recent ones were sent again: from a file, from a pipe, and by a new Spark query.
On 0.2.0's loaders all three left one key absent and another with an old row, and exited with 0.

**Cause.** As in S35: the old rows counted again, and the recent ones that replaced them were repeats.

**Fix.** The loader looks its first row up in the log, and Spark its first batch. If that was sent too long ago, and the dataset has recent
ids, it waits until those are forgotten.

**Options.** Replicas can't decide it. An unknown id followed by a known one is such a replay, or else a new event followed by a late
duplicate, and the two need opposite answers. For the same reason a loader can't leave out rows that a later one replaces. Leaving out
all that the log has would drop a daily file that uses its ids again.

A first fix passed over files that have each key once, but a tester, a model, showed that the next file may hold the recent rows.

**What has no fix.** Only the log knows an id after 10 minutes. Without the read right, or after a trim, `tarn write` can't tell such a replay
from new rows, and waiting on each run would make it useless. Spark starts seldom, so it waits. A rerun that starts in time but is
much slower than the first run can still count an addition twice.

**Cost.** A `write` with ids that does more than add first reads what the log keeps of one partition. A new query reads all of the
stream once. Neither was timed. A long replay waits 11 minutes, and its additions count again.

**Test.** `IdReplayIT`, and `BatchNotesTest.aQueryStartsAnewUntilItsFirstAttemptAndAfterARepair`. No test in CI has Spark wait.

**Rerun.** One script ran both releases' loaders on one cluster. With the fix all three end with the last rows.

## The rest

The waits above are gone. Replays that could undo a write, seen or not, are refused by [S54](S54-replays-that-pass-unseen.md)'s rule. That left the slow rerun.

A second run of `tarn write --id` that adds now finds its first row in the log. That row is saved before any other is sent, so its time bounds all of the earlier run's. For 9 minutes from then, rows go out with a window that
ends when an id could be forgotten. After that the run reads the earlier ids from the log, and leaves their rows out. Past its memory, without the read right, or after a trim, it stops.

| Option | Why not |
|---|---|
| Stop when the 10 minutes are over | A large file could never be finished |
| Read all recent ids at each start, as before | Every first run would pay for it. Now it reads 10 minutes of one partition |
| Leave out whatever the log has | It would drop a daily file that uses its ids again |

**Test.** `RerunTest`, on a model of the log. No test in CI waits the 9 minutes on a real one.

**Rerun.** On a local cluster, 50 rows were written, and a second run of 100 from a pipe stalled for 615 s after its tenth. All 100 sums read 1, in one run.
