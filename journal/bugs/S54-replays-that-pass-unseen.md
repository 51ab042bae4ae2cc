# S54: some replays with ids pass unseen (partly open)

**Found by** a tester, a model: report break4-ingest-replay-hold.md. What is open was read in the code.

**How it showed.** Two groups fed one topic in turn, and the feed went back to the first over 10 minutes later. A tombstone counted again, the row
after it was a repeat, and the key was absent.

**Cause.** Only a new or moved group was taken for a replay.

**Fix.** The group's note says when it last wrote. One that comes back after 10 minutes has no remembered ids of its own, so its backlog is treated as
a replay, with [W87](W87-hold-outwaits-own-ids.md)'s check. That takes the read right, or each such start would have to wait.

**Cost.** Such a start waits up to 11 minutes if any other writer has lately sent ids to the keys of its backlog, unless both only add.

**What is open.** To a replica, a forgotten id and a new one look alike, and a loader doesn't see:

- a group that comes back within 10 minutes, and only then falls that far behind the other;
- old rows in a run of `tarn write` that begins with a new or recent row, when the recent rows come in the next run;
- keys outside the sample, once a dataset remembers more ids than `tarn write` has room for.

Treating each start as a replay would make ordinary restarts outwait their own ids, which is W87. Looking all of a run's rows up in the whole
stream would delay a rerun until it is too late. Replicas would have to remember ids for as long as the stream is kept; that was not tried.

**Test.** `TopicFeedTest.aGroupThatComesBackWaitsOnlyIfItsOwnIdsAreForgotten`. `aGroupThatComesBackInTimeWaitsOnceItFallsBehindAnother` is expected to fail.

**Rerun.** The script's case `behind` was not run to its end after the fix.
