# W110 and W119: a push that overlapped another forgot an ordered delete, or brought one back

**Found by** two testers, both models. One tried to break the fix of [W7](W7-push-revives-ordered-delete.md), and one checked a record of clients.

**How it showed.** W110: version 1 has a key at order 100, and a held push A lacks it. A delete at 50 thus counts only in A. B is sealed, and
then A and B are activated. A put at 20 is ignored under A, and revives the key under B, though neither push has it.

W119: a key is deleted at 100, and B is held. A, which has the key at 10, is served, so a put at 50 counts. Under B that put is gone.

**Cause.** A push took over the deletes of the version that was served at its seal, which need not be the one that it replaces. A rollback
between the seal and the activation did the same.

**Fix.** From format 4 on, each activation and rollback marks the deletes of all running pushes as stale, and the fold activates no such push. A seal
that names the served push clears the mark. For a push that is sealed already, a server has replicas append the served version's deletes, and seals it anew
with a manifest that counts those in place of the old ones (`Resealer`).

The batch log only grows, and a base holds all its blocks, so a replica only drops the base's index, fetches the new blocks and indexes again. The
new seal has an id, under which replicas keep the push's deltas and report it ready. So neither old deltas on a returning disk nor a late report count for it.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Abort a push if the version that it scanned has been replaced | On an ordered dataset, each overlap and each rollback would discard the newest data |
| Scan the held pushes too | It misses a push that is sealed later, and a rollback |
| Carry ignored deletes too | It was the favourite while only W110 was known. It remembers more deletes, and W119 needs fewer |
| Have the pusher or `tarn activate` take them again | A push that was released has nobody waiting for it, so a rollback would leave it stuck |
| Copy the rows into a new push | It needs no change in replicas, but sends the whole push through the log again, and changes an id that users hold |
| Seal the same push anew | Chosen |

**Limits.** A pusher of 0.3.0 doesn't say which part of its manifest is deletes, so such a push with deletes is aborted where another would be sealed anew. A
held push can't be read while it is indexed again, and for a moment before that it is read with the old deletes.

**Cost.** Each overlap scans the served version's deletes once more, and replicas index the push and fold its deltas again. That was not timed.

**Test.** `OverlappingPushesTest`. Its case of W110 was expected to fail before. The others cover W119, a rollback, and servers that are away during the new seal.

**Rerun.** The scripts of W119 and W7 no longer show them, in one run each.
