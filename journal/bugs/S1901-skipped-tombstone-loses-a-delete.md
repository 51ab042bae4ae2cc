# S1901: `--tombstones=skip` lost a delete on a compacted topic

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Compaction dropped the row that deleted a key, and kept its tombstone, which the feed skipped.

**Cause.** `Compaction` took a hole for harmless while the topic keeps tombstones.

**Fix.** With `skip`, every hole that compaction has made stops the feed at `missed-deletes`.

**Cost.** A first load stops at harmless holes too: [H2024](H2024-first-load-stops-at-old-holes.md).

**Test.** `CompactionTest.anyHoleCanHideADeleteFromAFeedThatSkipsTombstones`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
