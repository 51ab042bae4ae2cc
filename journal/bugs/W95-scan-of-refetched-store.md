# W95: an embedded reader's scan gave only some rows while a store was fetched again

**Found by** a tester, a model, as a lead: a scan gave 0 of 1 rows after an upgrade.

**How it showed.** With a damaged stream store of 10,000 rows, 16 of 477 scans on release 0.2.0 returned with rows missing, one with only 1,535.
A listener that scans in `onSwap` is called again afterward, but any other caller keeps the partial result.

**Cause.** A reader that has been ready stays so while it replaces a store. Gets and listeners ask whether the replica serves. A scan asked only what an
export asks, whether the store is whole up to its position, which an empty one is. An export is safe with that, as it also names a position and gets a lag.

**Fix.** `Replicas.snapshot` refuses unless the replica serves the version, and has all that a listener has been told.

Scans and exports also checked on the server's loop that the store was whole, and took their snapshot later on another thread. A trim, or a chunk with gaps, could come
in between. That was only read in the code. `Layers.snapshot` now checks under the writer's lock, as checkpoints did already.

**Options.** A scan could wait for the store, but it has no timeout, and callers must expect `UNAVAILABLE` anyway.

**Cost.** Scans fail until the store has caught up.

**Test.** `EmbeddedScanTest`, and `RestoredRowsTest.noScanBeginsOnAStreamThatHasJustLetWritesOfItsVersionGo`. Both failed before.

**Rerun.** On real processes 388 scans were whole, 223 refused and none partial.
