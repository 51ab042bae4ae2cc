# W35: Feast's threads miss their own writes, and a late row replaces its correction

**Found by** a tester, a model: report clients.md, and report more.md.

**How it showed.** With one server paused, 6 of 72 reads lacked what the process had just written. At equal event times, a
row that was created earlier replaced a later one, against Feast's offline store.

**Cause, as reported.** `online_write_batch` makes a session for each thread, and `_written` keeps only the last. `_batches`
drops the time of creation.

**Open.** No fix has been tried.

**Test.** Two tests in the Python client's `test_feast_writes.py` are expected to fail.

**Fixed: the threads.** A view's session is made under a lock before the write, and kept while any write runs (see W45). Its test
passes now. **Still open: the late row.** The order column is one 64-bit number, the event time in microseconds, so it has no room
for `created_timestamp`; the views that exist are ordered by it already.

**Rerun.** The script of the threads no longer shows it.
