# W50: after an accepted loss, a checkpoint lacked writes that the log still had

**Found by** a tester, a model, who tried to break the fix of S11.

**How it showed.** A key was put before a checkpoint's cut, and again after it. The log lost the second put. After `accept-loss`
the key read as absent, or as its pushed row.

**Cause.** A checkpoint leaves out the keys that were written again, and relies on its minimum position for those writes. The
padding reached that position without them.

**Fix.** A checkpoint needs no later write. It is a snapshot of the served version at one position, at or past its cut. Each delta
in it bears that position, and the fold passes over a key's writes below its delta's offset, as release 0.2.0's does too. After a
loss a key thus reads as the checkpoint has it, or from a put that the log still has. Both are some of its writes in their order.

The acceptance also serves the oldest kept version that reads the same, under a new number, and gives up the checkpoints over it,
and those of earlier pushes. That was the first fix, and failed where the version beneath had been retired. It stays, since the
log may have lost a checkpoint's own blocks, and since a checkpoint of 0.2.0 still has the fault until the next replaces it.

**Options.**

- Refusing the acceptance would leave no way but a new dataset.
- The rows exactly as of the cut can't be had from a replica, whose compaction has dropped them. Reading them from the log would
  replay a week's stream for each checkpoint, and fail where the log lacks records that the replicas have.
- Stamping a delta with its own last offset would count that write twice in readers of 0.2.0, and judge late writes again.

**Wrong guess.** An ordered put lost its order on becoming a delta, so a late `set` counted. `StreamModelTest` found it.

**Cost.** Keys that were written after the cut are now in the checkpoint as well as in the stream, so it can be as large as the
stream store. Its writer pins that store's files meanwhile, as an export does, but no longer folds a second store of deltas. A
snapshot used to keep all later garbage too, which a slow checkpoint could not afford (`StreamBoundsTest.aSnapshotKeepsNoFileFromAfterIt`).
`explain` lists fewer writes. No checkpoint is made until the cluster is in control format 3. An acceptance costs the
checkpoints that it gives up, and with a canary on trial over one, that has to end first. None of this was timed.

**Test.** `CheckpointLossTest`, of whose eight cases six failed before the fix. For the acceptance,
`ReleasesTest.anAcceptedLossGoesBackToTheVersionBeneathACheckpoint` and `anAcceptedLossLeavesNoCheckpointToRollBackTo`. The tester's second
script, with the version beneath retired, doesn't show the bug.

**Rerun of the first fix.** The second form of the tester's script passed at 0a32bc90, in one run.
