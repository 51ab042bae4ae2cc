# W106: after a restore, `ingest --confirm` counted an unfinished batch again

**Found by** two testers, models, who attacked the fix of [S55](S55-earlier-backup-skips-messages.md).

**How it showed.** A feed was killed within a batch, and the export had the part that it had saved. After the restore the feed read that batch again.

**Cause.** `--confirm` dropped the note of the open batch, and a restored dataset has no ids by which to know the repeats.

**Fix.** Such a group is refused, and the refusal names the batch's offsets. Nothing shows which of its messages the export has.

**Cost.** If the log is lost under a busy feed, its offsets must be set by hand.

**Test.** `GroupTest.aConfirmedGroupRepeatsNoBatchThatTheBackupMayHaveAPartOf`, which failed before. Another case had asserted that such a group goes on.

**Rerun.** Its script showed it before the fix, and not after, in one run of each.
