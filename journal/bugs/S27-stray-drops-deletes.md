# S27: one stray message made --skip-bad drop every later tombstone

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** 100 of 100 tombstones were skipped after one bad message whose key wasn't its row's.

**Cause.** `MessageKeys` learned even from a message that was then skipped, and afterward refused each tombstone as if it were
bad.

**Fix.** Only a row that fits teaches. After a stray one, a tombstone stops the feed and is never skipped, and `--keys` settles
it.

**Options.** Forgetting a stray after so many sound messages would delete wrong keys in a topic that mixes producers.

**Cost.** With `--keys`, message keys are no longer checked against the rows.

**Test.** `MessageDecoderTest.aStrayMessageGetsNoDeleteSkipped`.

**Rerun.** Its script no longer shows it, in one run without its variants.
