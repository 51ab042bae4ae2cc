# W86: an export that was pushed back took the dataset's rewind

**Found by** a tester, a model: report ops4-backup-takes-the-rewind.md.

**How it showed.** On a streamed dataset with `--rewind`, a push of its backup without `--as-of` counted additions twice if the
file was younger than the rewind, and hid saved writes if it was older.

**Cause.** An export's age counted only on a dataset without streamed writes. Elsewhere the push was taken for a nightly one.

**Fix.** Such a push is refused, with the file's time, as it is without a rewind. That holds for a pipe and a folder too.

**Options.** The file's time is no cut: it is of the export's end, by another clock, and the file may be of another dataset.
JSON Lines have no mark, so a push can't tell such an export from a job's output.

**Cost.** Such a push needs `--as-of`.

**Test.** `AsOfTest`, which failed before.

**Rerun.** Its script no longer shows it.
