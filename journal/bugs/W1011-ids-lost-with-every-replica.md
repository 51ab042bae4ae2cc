# W1011: if no replica outlasts a loss, a retry counts again over a push that has it

**Found by** a model, as what the fix of [W669](W669-writes-count-again-over-a-push.md) leaves.

**How it shows.** The log loses a stretch that a kept push has. No replica that read the stretch answers during `accept-loss`. A write from that stretch is retried with its id, and counts on top of the push.

**Cause.** Nothing that answers has the ids.

**Fix.** If a layer ends past every replica that answers, the acceptance stays unfinished until such a replica is back, or the layer's last write is 12 minutes old, when no id of it counts any more. The janitor finishes it.

**Test.** `OriginsTest.thoughEveryReplicaIsLostTooAndThePushIsNot` was expected to fail. No id is left by which its retries could be recognised, so it now demands that they are refused, and that writes go on by themselves. `writersWaitForTheReplicasThatHaveTheIds` has the servers return.

**Cost.** In that disaster the dataset stays unavailable for up to 12 minutes after its last push or checkpoint.
