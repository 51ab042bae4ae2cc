# S605: a tombstone spared an older row of its own millisecond

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** With an order column in microseconds, 186 of 300 deleted keys stayed.

**Cause.** The tombstone's bound was the start of its message's millisecond.

**Fix.** The bound is that millisecond's last value in the column's unit.

**A second cause.** The script still left 35 keys. Its producer runs on the release's jars, and by their order on disk it got Tarn's stand-in for Kafka's clock. That rounded down twice, and so was up to 1 ms behind. It now rounds once. A producer whose clock is behind that of the rows still has its tombstones spare them.

**Cost.** None.

**Test.** `RowWritesTest.aTombstoneCoversItsWholeMillisecond`, which failed with the fix taken out. The clock's change has no test of its own.
