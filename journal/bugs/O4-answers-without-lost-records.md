# O4: after a loss, a replica may answer without the lost records

**Found by** a reviewer, a model, in the manual's own list of what isn't promised.

**How it shows.** The log loses records, and goes on by an override. To a replica that never had them it looks whole, so that
replica answers with a small lag until it hears that another has halted.
`LostRecordsTest.aReplicaThatWasRebuiltBeforeTheLossWasKnownStopsAnswering` passes through this state.

**Why it is open.** While every replica that had the records is down, nothing at hand shows which streams lost any. Only the
override could say that some may have, and it would then have to stop every dataset on those disks until an operator accepted a
loss for each. The log nodes would have to enforce that, since the control log may be down with them. That was not tried.
