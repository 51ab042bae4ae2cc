# W997: after a restore by 0.4.0, `ingest` counted the backup's messages again

**Found by** a tester, a model. Every sum doubled.

**Cause.** The fix of W640 knows a restored feed by fields that 0.4.0 did not set.

**Fix.** A feed that such a restore set back to its start stops, if it has sent nothing since and the backup had another group of its topic. It advises a new restore or `--replay-from`.

**Test.** `FeedIdentityTest.aRestoreByTheLastReleaseStartsNoOtherGroupOver`.

**Cost.** None.
