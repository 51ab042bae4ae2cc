# S49: a replay by tarn write --id, one file at a time, deleted live keys

**Found by** a tester, a model, who attacked the fix of [S47](S47-write-and-spark-replay-old-ids.md).

**How it showed.** Two files were written again. The first was over 10 minutes old and counted again, and the second was a repeat.

**Cause.** A file that had each key once was taken for harmless, and not looked up in the log.

**Fix.** Only a file that just adds is.

**Cost.** Each other `write` with ids first reads what the log keeps of one partition.

**Test.** `IdReplayIT`, whose case "the first of several files" fails with the fix undone. Its script was not run again.

[S53](S53-replay-past-its-first-row.md) has since had files that only add looked up too.
