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
since its cut, so two sound ones differ. A fault of memory in the one writer therefore still spreads.

**Cost.** None. Deletes that a checkpoint has dropped are gone once the log is trimmed, and must be sent again.

**Test.** `CheckpointDamageTest`, both of whose cases failed before the fix. The two further gaps have no test.
The tester's script no longer shows it.
