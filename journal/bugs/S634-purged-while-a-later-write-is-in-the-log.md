# S634: an erasure read as purged while a later write of its key was in the log

A tester (a model) found it in release 0.4.0, with a script on real processes. Three of the log's files had the row.

**Cause.** Replicas dropped such a write without a trace, and the status never looked again.

**Fix.** A replica notes the offset under the erasure's hash (`ErasedWrites`). Each status asks the replicas about that erasure's keys, waits for a trim past the write, and then asks the nodes again. Dropping the write in the client was considered, but every writer would need the ledger.

**Test.** `ErasuresTest.aLaterWriteHoldsUpOnlyItsOwnErasureUntilItIsTrimmed`.

**Cost.** One more index entry for each erased key that is written again. The status needs a replica that has read the stream to its end, and a finished upgrade. An erasure whose key a feed keeps sending is never purged.

**Limits.** If a purged key is written again, and nobody asks until the trim mark has passed the write, the status says purged while the nodes are still deleting the trimmed records.
