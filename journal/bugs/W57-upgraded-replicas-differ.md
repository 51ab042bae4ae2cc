# W57: after an upgrade, replicas differed in a record's defaults (partly open)

**Found by** a tester, a model: report ops2-upgrade-leaves-replicas-differing.md.

**How it showed.** On 0.1.0 a `set` started a record, the schema changed, and the same field was set again until the store was
compacted. After the upgrade a rebuilt replica had the first schema's defaults and the others the second's, and `verify` failed.

**Cause.** Since the fix of W10, the set that starts a record gives its defaults. Earlier releases drop that set for a later one of
the same fields, each replica at its own time, and the upgrade took such a store for exact. It also gave all of its sets one run,
so that later compaction could drop more of them.

**Fix.** A store of 0.1.0 is fetched again if it has sets, has been compacted above its trim mark, and its dataset has several
schemas. One that is rewritten gets a new run at each change of schema.

**What remains.** Release 0.2.0 drops a set only for one of the same schema, so it takes writers of two schemas in turn on a key
without a row, or a store that it has upgraded from 0.1.0. That was read in the code, and is shown only by a unit test. Fetching
such a store again would not help, since its peers may still run 0.2.0 and hand on the same gap. Two cures were thought through and
not built: every replica reads the log again, one at a time, once the cluster is in format 3; or writers mark their records, and
unmarked sets keep the earlier rule, the highest schema's defaults, which that compaction doesn't change.

**Cost.** Such stores come from the log or an upgraded peer, so an upgrade of all servers at once leaves their partitions unserved
for that long. A record that read with the newest defaults on 0.1.0 gets those that it began with.

**Test.** `Format1UpgradeTest`. `MergedRowsTest.aStoreThatTheSecondReleaseCompactedHasTheSameDefaults` is expected to fail.
Two of the first's four cases fail with the fix taken out. The tester's script no longer shows the bug.
