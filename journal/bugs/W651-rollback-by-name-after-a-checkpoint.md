# W651: `rollback --to` couldn't undo a patch after a checkpoint

A tester, which was a model, found it on release 0.4.0.

**How it showed.** The command said that the dataset already read as that version, while the bad patch was served.

**Cause.** The test for that dated from when a checkpoint was a version.

**Fix.** It now applies only to a checkpoint of format 1 without patches. A group is refused only if all its members read as the named version.

**Test.** `KeptVersionsTest.aPatchOverACheckpointCanBeUndoneByName`.

**Cost.** None.
