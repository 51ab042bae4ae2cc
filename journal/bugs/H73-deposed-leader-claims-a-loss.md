# H73: a log node that woke from a pause failed writes with "The log has lost records"

**Found by** a tester, a model, in a run with a cut-off region.

**How it showed.** A push began while a log node was paused. For a second after its return, new clients' writes failed for good, though nothing was lost.

**Cause.** The fix of [S39](S39-write-below-a-lost-cut.md). The node heard of the new cut before it heard that it no longer led, found its stale end below
the cut, and answered with an error that Kafka's producer doesn't retry.

**Fix.** It answers that it isn't the leader, until metadata that is proven newer than its first such finding still has it lead (`EndProofs`).

**Options.** Always answering so would make a true loss a timeout without a cause.

**Cost.** After a true loss the first writes are retried for some tenths of a second, and then fail as unknown rather than refused.

**Test.** `LostOffsetsTest.aLeaderThatMayHaveBeenDeposedHasTheWriteTriedAgain`, which fails without the fix. No batch failed in the six rounds of the tester's script.
