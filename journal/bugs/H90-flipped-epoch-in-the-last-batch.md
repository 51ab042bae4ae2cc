# H90: a flipped bit in the epoch of a copy's last batch was never repaired

**Found by** a tester, a model.

**How it showed.** After a restart that log node never became ready, and its copy never came back in sync. Nothing named the cause.

**Cause.** Kafka's checksum leaves the epoch out, and a wrong one was known only by the batch after it ([S9](S9-flipped-offset.md)). The
inspection saw that Kafka's list of epochs disagreed, believed the batch, and deleted the list. The follower then asked with an epoch that no leader had.

**Fix.** The inventory has the epoch of each copy's last saved record, and a copy that disagrees is replaced. A last batch past the inventory's
end is dropped like a torn write if its epoch is above all that Kafka has listed, as Kafka lists an epoch durably before it appends to it
(`LeaderEpochFileCache.assign`). A lower wrong epoch there is Kafka's ordinary divergence.

**Options.** The four bytes could be put right from the inventory, or the batch patched from another copy. But an older file with another history disagrees
in the same way, and would then pass for whole. Kafka's list alone can't decide for saved records, as it has no checksum either.

**Cost.** A field in the stamp, and a whole partition is copied for one bit. A disk is covered once this release has run on it.

**Test.** Two cases of `InspectorTest`, which failed before.

**Rerun.** Its script no longer shows it, when one log node restarts or all do. It had shown it twice on the unfixed code.
