# S2081: a dataset that was made anew forgot that it may lack feeds

**Found by** the tester of [S2062's fix](S2060-W2064-second-cases-of-the-feeds-fixes.md), a model, on real processes, before release 0.7.0.

**How it showed.** A dataset was restored from another cluster's backup, took a newer write, and was backed up, deleted and restored. An old run of a feed that the first backup lacked then replaced the newer row unasked.

**Cause.** Only the dataset had `feeds_unknown_since`, so the doubt ended with it.

**Fix.** A backup carries the field, and a restore takes it over. A later restore no longer replaces it, since its backup's rows may be the newer writes.

**Test.** The end of `MoveFromKafkaIT` failed without the fix.
