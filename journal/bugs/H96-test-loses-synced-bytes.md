# H96: a test's power loss took bytes that had been synced

**Found by** CI, in one run of `StreamBoundsTest.aPowerLossAfterCompactionLeavesACompleteStore`.

**How it showed.** The reopened store was not complete. In a loop over other folders it failed in 18 runs of 400, always in round 27.

**Cause.** The test was wrong, and the store is not. It cut each file to no less than the store's own count of synced bytes. A reopened store counts a
segment without hints as unsynced, since it may have been left by a crash of the process alone. Round 27 happens to merge nothing, and so syncs nothing again. The test then cut
bytes that an earlier round had synced, which no power loss does. Which file got which cut went by the hash of the folder's name.

With 400 other seeds, 20 failed. All 38 failures were in a round without a merge, and had cut synced bytes.

**Fix.** The test remembers what was synced over all rounds, and cuts the files in their names' order. It still cuts all that the store has never synced.
Its seed, workload and assertion are the same.

**Options.** Syncing each segment as a store opens would have left the test as it was, but slows a start and protects nothing.

**Cost.** None.

**Test.** That one. It fails if a merge doesn't sync the open segment.

**Rerun.** With the files still in hash order, 0 of 400 runs failed with its seed, and 0 of 400 with the others.
