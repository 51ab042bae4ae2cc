# S55: after a restore from an earlier backup, ingest skipped the messages since

**Found by** a tester, a model: report ops4-earlier-backup-skips-messages.md.

**How it showed.** With the runbook's steps, a dataset read 200 of its topic's 300 additions, and every command exited with 0.

**Cause.** `--confirm` took over an earlier dataset's offsets unchecked, and the runbook advised it whatever the backup's age.

**Fix.** It is refused if a partition's note shows that the feed ran after the current version's as-of time. The refusal names both
times, and the runbook says how to set the offsets.

**Options.** A backup can't hold the offsets: the export doesn't know the topic, and a feed moves on while it runs. The operator's
word still decides for a file without a time, and for a feed that was behind from before the backup until it was stopped.

**Cost.** A feed that idled after the backup is refused too, until its offsets are set.

**Test.** `GroupTest`, both of whose cases failed before.

**Rerun.** Its script no longer shows it, and with a backup from after the last message the feed goes on.
