# S1100: an erasure read as purged while the log had the key from a stopped restore

A tester (a model) found it, with a script on real processes. No release has it.

**Cause.** A restore appends its backup's ids, with their keys, without making the dataset count as streamed. A purge passed over such a stream.

**Fix.** Before the first append, the command `carry_ids` records that the dataset takes ids. A purge waits for the stream of any such dataset.

**Test.** `PurgesTest.theIdsThatAFailedRestoreLeftInTheStreamCountUntilTheyAreTrimmed`.

**Cost.** After such a restore, a dataset without writes is purged only once a push has trimmed its stream.
