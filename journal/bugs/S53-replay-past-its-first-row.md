# S53: a replay with ids deleted live keys if its first row looked harmless

**Found by** two testers, models.

**How it showed.** An old delete counted again, and the recent row after it was a repeat. The replay began one row earlier than the first run,
or in time and then fell behind, or its first row had been renewed, or its first file only added.

**Cause.** [S47](S47-write-and-spark-replay-old-ids.md)'s fix asked only about the first row, or Spark's first batch.

**Fix.** `tarn write` reads the remembered ids when it begins, and judges each row as it sends it. It waits before a row that would be a repeat
after an old row of its key has counted again. Only then does it read that partition's older records, which tell an old row from a new one.
A file that only adds is looked up if its keys have recent ids on other writes. Spark looks up each batch until the ids from before its query
are forgotten, and notes that time in the checkpoint.

**Options.** Looking all rows up in the whole stream would delay a rerun in time until it is too late. The look at the first row stays, since
the recent rows may be in the next file. [S54](S54-replays-that-pass-unseen.md) has what is left.

**Cost.** A `write` with ids first reads the stream's last 11 minutes, and keeps their ids in up to an eighth of its heap. If the dataset has
recent ids, each batch of a new query's first 11 minutes reads the stream. Neither was timed.

**Test.** `SentIdsTest` and `ReplayWatchTest`. Both fail if later rows and batches are let through.

**Rerun.** In the tester's script all four cases now wait. So did the modes `write` and `spark` of the other script, which were ended
during the wait. The check of files that only add was narrowed to their keys after that run.
