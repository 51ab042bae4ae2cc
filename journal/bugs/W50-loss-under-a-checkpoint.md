# W50: after an accepted loss, a checkpoint lacked writes that the log still had

**Found by** a tester, a model, who tried to break the fix of S11: report break-store-loss-under-a-checkpoint.md.

**How it showed.** A key was put before a checkpoint's cut, and again after it. The log lost the second put. After `accept-loss`
the key read as absent, or as its pushed row.

**Cause.** A checkpoint leaves out the keys that were written again, and relies on its minimum position for those writes. The
padding reached that position without them.

**Fix.** From control format 3 on, the acceptance serves the oldest kept version that reads the same, under a new number, and
gives up the checkpoints over it. Kept checkpoints of earlier pushes go too, as the tester saw that a rollback would serve them.
Nothing tells for certain where the loss began, so it always does.

**Cost.** The checkpoint is made again later. An earlier push of which only a checkpoint was kept can't be rolled back to. With a canary on trial over a checkpoint, that has to end first.

**What remains.** If the version beneath has been retired, as with `--keep 1`, only the export has those keys.

**Test.** `ReleasesTest.anAcceptedLossGoesBackToTheVersionBeneathACheckpoint` and `anAcceptedLossLeavesNoCheckpointToRollBackTo`. Both
fail without the fix.
`noLossIsAcceptedUnderACheckpointThatNeedsTheLostWrites`, for a retired version, is expected to fail.
