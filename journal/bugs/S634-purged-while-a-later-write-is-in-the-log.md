# S634: an erasure read as purged while a later write of its key was in the log

A tester (a model) found it in release 0.4.0, with a script on real processes. Three of the log's files had the row.

**Cause.** Replicas dropped such a write without a trace, and the status never looked again.

**Fix.** A replica notes the offset under the erasure's hash (`ErasedWrites`). Each status asks the replicas about that erasure's keys, waits for a trim past the write, and then asks the nodes again. Dropping the write in the client was considered, but every writer would need the ledger.

**Test.** `ErasuresTest.aLaterWriteHoldsUpOnlyItsOwnErasureUntilItIsTrimmed`.

**Cost.** One more index entry for each erased key that is written again. The status needs a replica that has read the stream to its end, and a finished upgrade. An erasure whose key a feed keeps sending is never purged.

## What the first fix left

**A write whose trim nobody saw.** If nobody asked between a later write and its trim, the note went with the trim, and the status said purged while a node still had the write. A replica now renews the note at each copy of the erasure (`WriteNotes`), until the control state says that all nodes have deleted the stream below it.
That one mark, `deleted_below`, replaces the list of reopened erasures and its command. `PurgesTest.aLaterWriteCountsUntilEveryNodeHasDeletedItThoughNobodyAskedBeforeItsTrim` failed before. An erased key of a streamed dataset now keeps a third index entry until some status has found its partition's older writes deleted.

**A deleted namesake's files.** Servers and log nodes now object while they have files of any dataset that was deleted before they were first asked. `PurgesTest.aDeletedNamesakesFilesHoldUpAPurge` failed before, and `ErasureModelIT` no longer excuses such files. A `kept/` copy of an unrelated deleted dataset now holds up a purge too.

**Paused embedded readers.** This is not changed, since no status can cover them. A reader's folder belongs to an application, and nothing can delete it while that process doesn't run. To the cluster, a paused reader looks exactly like one that was killed with its container.
A status that waited for silent readers would never end after any such exit, and one that gave up after a time would be wrong for a longer pause. A list of readers, from which an operator strikes each dead one, would only repeat the operator's own word, and would let any user with the read right block every purge.
So the status speaks of the cluster's nodes. `PurgesTest.aReaderThatWasPausedThroughAPurgeDeletesItsOlderFiles` shows that such a reader deletes the rows within seconds of running again.
