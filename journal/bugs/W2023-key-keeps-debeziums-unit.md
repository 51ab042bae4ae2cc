# W2023: a delete with `--keys struct` missed a row whose key has a time

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** The feed exited with 0, and the row stayed.

**Cause.** The fix of W1902 converted values and keys in JSON, and left the other forms of keys in the dataset's unit.

**Fix.** With `--unwrap debezium`, a bare count for a key column of times stops the feed in every form.

**Test.** `ChangeEventsTest.anyOtherFormOfSuchAKeyStopsTheFeed`.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
