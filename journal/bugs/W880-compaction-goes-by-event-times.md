# W880: compacted additions were missed if messages carried event times

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** With a compaction lag of an hour and a producer two hours behind, a sum read 2 in place of 10.

**Cause.** The fix of W646 dated a hole by when the feed was caught up. Kafka's cleaner goes by the messages' timestamps.

**Fix.** Age no longer matters for rows that merge, add or append. `StoredBatches` shows whether a record is really gone, and the feed stops if one is.

**Cost.** See H882.

**Test.** `CompactionTest.rowsThatAddOrMergeNeedEveryMessage`.
