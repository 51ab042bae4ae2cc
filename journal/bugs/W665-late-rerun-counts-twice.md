# W665: a rerun of `tarn write --add` counted its rows twice

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A rerun with `--id` after 11 minutes doubled all 50 sums. Without `--id`, any rerun did.

**Cause.** Without `--feed`, only the ids of the last 10 minutes showed an earlier run.

**Fix.** Files that add or append are now a feed by default, named after their content (`UnnamedInput`). An unfinished input goes on under its marks. A finished one is refused, unless ids within their window, a loss or a restore show it to be a retry. Skipping it silently would lose the additions of a job that sends an equal file each hour. A pipe with ids is remembered by its first row, and its rerun reads the first run's ids from the log however late it comes.

**Limits.** A pipe without ids has nothing by which a retry differs from new rows, and it is sent before its end is known. A file with other bytes is another input. Rows that only put, set or delete are still sent again, since a retry leaves the same rows and writing an earlier value back is ordinary use. A dataset remembers about 2,000 inputs.

**Cost.** Such a write reads its files once more, and needs the controllers at its end too. Equal files need `--run` or a confirmation. The dataset then has feeds, so a restore takes them back and ends rollbacks. Its control state grows by up to 16 KB.

**Test.** `UnnamedInputsIT`, which failed before the fix, `UnnamedInputTest` and `RerunTest.eachRowCountsOnceThoughTheRerunIsLate`.

**Forgotten inputs.** Each place keeps the newest file time among the inputs that it has forgotten, and files that are no newer are refused. `UnnamedInputTest.theFilesOfAForgottenInputAreRefusedByTheirAge` tests that.
It adds up to 40 KB to the control state. A backfill of over 2,000 commands needs `--feed` or a confirmation, unless it goes in the order of the files' times.

**What stayed open in 0.5.0.** A fresh copy of a forgotten input, or a forgotten pipe, counted again. Only the bytes tell such an input from a new one,
and a state of bounded size can't tell any number of inputs from all others.

## The cure in 0.6.0

Everything above is deleted. Rows that add or append need `--feed` and a rising `--run`, and must come from a file (`../numbered-runs.md`).

**Test.** `NumberedRunsIT`, `FileRunTest`, and `trials/bugs/with_numbered_runs.py W665`.
