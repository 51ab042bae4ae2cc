# W86: an export that was pushed back took the dataset's rewind

**Found by** a tester, a model.

**How it showed.** On a streamed dataset with `--rewind`, a push of its backup without `--as-of` counted additions twice if the
file was younger than the rewind, and hid saved writes if it was older.

**Cause.** An export's age counted only on a dataset without streamed writes. Elsewhere the push was taken for a nightly one.

**Fix.** Such a push is refused, with the file's time, as it is without a rewind. That holds for a pipe and a folder too.

**Options.** The file's time is no cut: it is of the export's end, by another clock, and the file may be of another dataset.

**Cost.** Such a push needs `--as-of`.

**Test.** `AsOfTest`, which failed before.

**Rerun.** Its script no longer shows it.

## JSON Lines

**Cause.** They had no mark, so a push couldn't tell such an export from a job's output, and gave it the rewind.

**Fix.** Each line of an export ends in a tab and a space, which JSON allows. A push looks at a file's first line, and treats a marked one as any export.
The mark outlasts a pipe, compression, `grep`, `sort` and `split`. Lines that a tool has rewritten are that job's output.

**Options.** A header line or an extra field would be a row or a column to every other reader. A file beside the export is lost in a copy or a pipe.
A tab alone is what Hadoop writes after a key without a value. Refusing the rewind for all JSON Lines would break nightly jobs.

**Cost.** Two bytes a row, and a program that compares lines as text must strip them, as three tests now do. Files of earlier releases have no mark.

**Test.** `ExportFileTest.aPushKnowsAnExportOfJsonLines`, which fails without the mark.
