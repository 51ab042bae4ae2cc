# S974: a rerun of `write --feed` after `restore --leave-feeds` saved nothing

**Found by** a tester, a model.

**How it showed.** The rerun said that the missing rows had counted, and none had.

**Cause.** Such a restore discards rows and leaves their marks.

**Fix.** A feed records when its last input began. A rerun is refused if a later restore is served that didn't take the feed back, and `--confirm=repeated-input` counts all its rows.

**Cost.** `write --feed` asks the log for its time.

**Test.** `RemadeDatasetsIT.aRerunIsNotSkippedAfterARestoreThatLeftTheFeeds`, which failed before the fix.
