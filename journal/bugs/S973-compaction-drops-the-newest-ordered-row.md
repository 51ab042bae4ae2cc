# S973: `ingest` went on where compaction had dropped a key's newest ordered row

**Found by** a tester, a model.

**How it showed.** A late row followed the newest one while the feed was down. Compaction kept the late one, and the feed exited with 0.

**Cause.** A gap was taken for harmless among whole rows, which holds only if a key's last message is its newest.

**Fix.** With `--order-by`, the feed stops at such a gap as it does for merged rows. Gaps from before the feed first began are exempt, so that a compacted topic can still fill a new dataset.

**Cost.** An ordered feed that falls behind the cleaner stops, even if its rows were in order, until it gets `--confirm=compacted-updates`.

**Test.** `CompactionTest.soDoOrderedRowsSinceCompactionKeepsALateOne`, which failed before the fix.
