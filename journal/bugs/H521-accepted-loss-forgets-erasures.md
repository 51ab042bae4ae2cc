# H521: an accepted loss forgot confirmed erasures

The manual of release 0.4.0 admitted it. The operator had to remember and repeat them.

**Cause.** Halted replicas dropped their streams, which had the only copy of the hashes.

**Fix.** Before it records the acceptance, the controller asks every replica for its erasures, and saves those that the ledger lacks. `accept-loss` says how many, and names the servers that didn't answer.

**Test.** `ErasuresTest.anErasureThatOnlyReplicasKnowOutlivesAnAcceptedLoss`, for a lost end and for a lost topic.

**Cost.** An acceptance that finds lost erasures fails until the ledger takes records again.
