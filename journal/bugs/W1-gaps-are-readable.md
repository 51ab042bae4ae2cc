# W1: a replica that was catching up gave rows that never existed

**Found by** a tester, a model: report servers.md.

**How it showed.** With `set a` and `add n` by turns, a replica 3 s behind answered with later additions and without the sets
before them.

**Cause.** A chunk of a compacted feed lacks overwritten sets. Its deltas could be found while it was folded, before the state
said that the store had gaps.

**Fix.** The store publishes the end of a chunk's gaps before its index shows the chunk. After a delta has been looked up, the
read is refused if that end lies past the position at which the read began.

**Options.** Checking `complete()` after the look-up, as the report proposed, misses a gap that opened and closed during the read.
Marking the whole replica incomplete would refuse plain puts too, which are always right.

**Cost.** A read of a merged row goes to another replica for that moment.

**Test.** A case in `BacklogTest`, which failed before the fix. The tester's script showed nothing in 20 stalls, of
a server and of an embedded reader.
