# W47: finishing 0.2.0's batch under --id took keys back to a deleted row

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** 3,332 keys of a batch that the old feed had crashed in read the row from before their tombstone.

**Cause.** The old feed never sent rows that a tombstone followed. After W19's fix the new one did, and they counted while the
rest were repeats.

**Fix.** In a batch that it inherits, a tombstone clears its key's earlier writes as it used to.

**Cost.** None.

**Test.** `TopicFeedTest.aRowThatAnEarlierReleaseLeftOutOfItsBatchStaysOut`.

**Rerun.** Its script no longer shows it, in one run without its variants.
