# H684: after `accept-loss`, a dataset stays unreadable and unwritable

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. The log's leader epochs go back with its disks, and a running producer ignores metadata with a lower epoch than it has seen.

**Open.** No fix has been tried.

**Test.** `PacedProducerMetadataTest.aProducerFindsTheLeaderOfALogThatWentBack`, which is expected to fail. It shows the cause, and not the outage.
