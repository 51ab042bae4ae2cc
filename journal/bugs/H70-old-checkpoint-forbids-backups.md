# H70: an unfinished key in a checkpoint of 0.1.0 failed every backup

**Found by** a tester, a model.

**How it showed.** `export` to a `.backup` ended with "its schema id is 0", for as long as that checkpoint lay beneath the
version.

**Cause.** 0.1.0 kept a key that lacked a required field as a zero byte and its sets. The backup took that for a row.

**Fix.** The server sends those sets as the start of the key's delta.

**Options.** Letting the bytes through would have put them into a push, which may compress them, and where nothing looks for them.

**Cost.** Nothing.

**Test.** `RestoredRowsTest.anUnfinishedKeyOfAFirstReleasesCheckpointGoesAsItsSets`, which failed before.
