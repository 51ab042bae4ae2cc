# H14: appends by an old and a new writer stalled a partition

**Found by** a tester, a model.

**How it showed.** After 20,000 appends to one key under two schemas by turns, no region showed a write for 60 s.

**Cause.** Items of different schemas were never joined, so the delta had a part for each. Past 1 MiB it was parsed and written
again for every append.

**Fix.** A part may hold runs of several schemas (`ItemRuns`), so any neighbours join. A draft no longer ends for a delta that it
holds, and a read joins a list's runs in one pass. A delta keeps at most 1 MiB of small parts inline. A checkpoint has plain runs,
which 0.2.0 can read.

**Options.** Joining only items of one type, as the report proposed, leaves the stall where an item's record has gained a field.

**Cost.** A read of such a list, and its checkpoint, take time for each change of schema in it.

**Test.** A case in `MergedRowsTest`, which failed before the fix. In the tester's script the write now shows after 0.3
s.
