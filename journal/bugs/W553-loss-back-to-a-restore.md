# W553: after a loss that reached back to a restore, `ingest` counted the backup again

**Found.** The [independent check](../independent-check.md) found it, with `lab/check/features.py --loss`. Of 1,175 keys, 1,174 were wrong.

**Cause.** A restore appends the backup's marks to the stream. The loss probably took that record and left the restored rows.

**Fix.** A halted replica [hands over](../origins.md) the marks at the restore's cut, which include that record's. The look-up also answers unknown for a restored epoch that lacks the mark with which a restore begins it.

**Test.** `OriginsTest`, and `RestoredFeedTest.aRestoreWhoseMarksAreGoneGivesNoStart`.

**Cost.** As for S620.
