# S1241: an erasure that only silent servers knew was lost at `accept-loss`

**Found by** a reviewer, a model, in the manual.

**Cause.** The command named the silent servers only after it had accepted the loss, and they delete their streams when they return.

**Fix.** The controller refuses the acceptance until they answer, or `--without` names them or their region.

The first fix did so only if the control state or an answering replica knew of some erasure. But the control log can lose the ledger's creation too, so now it always applies.
A load of an export over an unaccepted loss had the same condition. Deleting such a dataset ignored silent servers altogether, and left an incomplete ledger to its successor. It now waits for them too, and takes `--without`.

**Tests.** `LostErasuresTest.noLossIsAcceptedUntilSilentServersAnswerOrAreNamed`, whose two cases without a known ledger failed before, and `aDeletionOverALossWaitsForThemToo`.

**Cost.** After a loss, servers that are down must be started or named, even in a dataset that never had an erasure. The command has one more field.
