# S817: a running embedded reader kept a purged row

A tester (a model) found it, with a script on real processes. The reader had no room for a second copy of the dataset.

**Cause.** A replica keeps a push's files until it has loaded their rewrite, which never happened.

**Fix.** An embedded reader drops files with erased rows once it is out of room or the erasure is purged, and reads from the servers until it has the rewrite.

**Test.** `ErasureIT.anEmbeddedReaderWithoutRoomForARewriteDropsTheErasedRows`.

**Cost.** Such a reader forwards its reads for as long as the load takes.

**Limits.** A purge's status still doesn't know of embedded readers, so one that is paused or cut off deletes the rows only when it hears from the cluster again.
