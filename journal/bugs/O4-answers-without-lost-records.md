# O4: after a loss, a replica may answer without the lost records

**Found by** a reviewer, a model, in the manual's own list of what isn't promised.

**How it shows.** The log loses records, and goes on by an override. To a replica that never had them it looks whole, so that
replica answers with a small lag until it hears that another has halted.

**Servers alone can't fix it.** While every replica that had the records is down, the replica sees what it sees after any change of
the log's leader: a later epoch, and silent peers. It must serve then, as a region may be lost. Waiting for all peers at each new
epoch would stop every partition when one is.

**What would.** Only the override knows that something may be missing. It would have to put each streamed dataset in doubt until
all of its replicas had checked the log, or an operator had accepted its loss. In doubt a replica's lag would grow, one that is
new would not serve, and none would be moved. The log nodes would have to enforce that, since the control log may be down with
them, and `trust-this-disk` tells no controller. An override is mostly needed when a region is gone for good, so every dataset
would then wait for its own `accept-loss`. **That was not built.**

The answers in question are those that all replicas give once the loss is accepted, and the operator has confirmed giving up
saved writes by then.

**Test.** `LostRecordsTest.aReplicaThatNeverHadTheLostWriteDoesNotCallItselfFresh` is expected to fail. A fix will have to tell
its log of the override.
