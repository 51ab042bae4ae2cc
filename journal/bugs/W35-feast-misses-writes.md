# W35: Feast's threads miss their own writes, and a late row replaces its correction

**Found by** a tester, a model.

**How it showed.** With one server paused, 6 of 72 reads lacked what the process had just written. At equal event times, a
row that was created earlier replaced a later one, against Feast's offline store.

**Cause, as reported.** `online_write_batch` makes a session for each thread, and `_written` keeps only the last. `_batches`
drops the time of creation.

**Fix, for the threads.** A view's session is made under a lock before the write, and kept while any write runs (see W45).

**Fix, for the late row.** The order column's field may name a second column, in the property `tarn.ties`. On a tie between two
puts the fold reads it from both rows, so nothing more is stored. Feast's views have `_created_micros` there. Existing views get it
with the next `apply`, and are written without it until then. Controllers refuse the property below control format 3.

**Options.** Both times don't fit into one 64-bit order. A read before the write would race. A second column in the dataset's
settings would leave existing views out, as those can't change.

**Cost.** A tie reads the key's last row. Rows from before the `apply` have no such column, so the later write wins over them.

**Test.** `test_a_process_reads_what_all_its_threads_have_just_written`; `TiesTest`; and
`test_a_late_row_does_not_replace_its_correction`, which was an expected failure against a mock and now runs on a cluster.

**Rerun.** Neither script shows it any more.
