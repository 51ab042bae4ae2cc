# S2: one damaged page made a checkpoint drop deletes

**Found by** a tester, a model.

**How it showed.** With 4 KiB of one server's base index zeroed, deleted keys had their pushed rows again after the next
checkpoint, in every region.

**Cause.** A checkpoint leaves out the delete of a key that was never pushed. `Lookup.seemsInBase` answered no for a damaged slot
and for a closed base, as for an absent key.

**Fix.** It throws, as other look-ups do. The base is copied again, and the next replica writes the checkpoint. Two more gaps were
closed by reading: a key whose put can't be found is left out only if the stream has a later one, and a replica that halts or
finds damage while it writes gives no part. The other ways out of a replica were read, and check what they send: the stream's feed
and a base's feed check each frame, a copied base must fit the manifest, saved indexes have checksums, and a store with a missing
segment reopens before the gap.

**Options.** A second replica could compute the same totals before the seal. But a checkpoint may leave out what was overwritten
since its cut, so two sound ones differ.

**Cost.** None. Deletes that a checkpoint has dropped are gone once the log is trimmed, and must be sent again.

**Test.** `CheckpointDamageTest`, both of whose cases failed before the fix. The two further gaps have no test.
The tester's script no longer shows it.

## Checking the checkpoint

A fault in the writer's memory could still spread. Now each server that has loaded a sealed checkpoint or merge takes one snapshot of its version with the old layers and one with the new, at the same position.
It compares the value of every streamed or merged key, and the order of every absent one, and reports the push as ready only then. So the replicas that an activation needs have all vouched for it by their own state,
and no two need to stop at one position. A difference aborts the checkpoint.

**Test.** `CheckpointsTest.aCheckpointThatReadsOtherwiseIsRefusedAndTrimsNothing`, in which a saved write was lost before. A false alarm logs an error, which fails any simulated schedule.

**Cost.** Each replica reads those keys twice more for each checkpoint, within its budget for pushes. That was not timed. A faulty replica holds checkpoints and purges up until it is rebuilt.
The check doesn't cover the time at which a value will expire, or a rewrite, which copies entries that have checksums.
