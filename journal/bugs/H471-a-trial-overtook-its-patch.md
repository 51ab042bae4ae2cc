# H471: a patch's trial aborted that patch

**Found by** `UserSchedulesTest`, seed 14. No release had it.

**Cause.** A server that hadn't heard of a new patch began a checkpoint. The rules kept its cut behind the patch's, but not its as-of time. The trial's version took that time from the checkpoint, and so counted as newer than its own patch.
The patch was aborted while the canary still named it, and the next push failed with an internal error.

**Fix.** The rules now keep the time behind too, which `CheckpointsTest` tests. The two times can still be equal, so a version also overtakes none of its own patches.
