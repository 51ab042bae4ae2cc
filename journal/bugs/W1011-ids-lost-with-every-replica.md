# W1011: if no replica outlasts a loss, a retry counts again over a push that has it (open)

**Found by** a model, as what the fix of [W669](W669-writes-count-again-over-a-push.md) leaves.

**How it shows.** The log loses a stretch that a kept push has. No replica that read the stretch answers during `accept-loss`. A write from that stretch is retried with its id, and counts on top of the push.

**Cause.** Nothing that answers has the ids.

**Why it is open.** No fix was built. Ids in the push's own topic would help only if that topic outlasts its stream while every replica is lost.
Refusing all writes with ids for ten minutes would stop the writers that the acceptance is meant to let in. Feeds stop in this case, and the runbook starts all servers first.

**Test.** `OriginsTest.thoughEveryReplicaIsLostTooAndThePushIsNot`, which is expected to fail.
