# H1924: writers that vanished kept every request out of the log for ten minutes

**Found by** a tester of the write path at its limits.

**How it showed.** A machine of busy writers lost its link. Their half-received requests filled each log node's pool, and no write of anyone was saved for 590 s.

**Cause.** A request takes its whole size from the pool at its first four bytes. With the pool empty Kafka reads no request at all, and it closes a silent connection after ten minutes.

**Fix.** `RequestRoom` lets small requests pass always, and keeps room for followers. `GuardedSelector` closes a request that makes no progress for 2 s while the room is full, and one that has waited 5 s for room. See [the list of bounds](../log-bounds.md).

**Tests.** `CrowdsIT.writersThatVanishInTheMiddleOfTheirRequestsKeepNobodyOut` fills both ports of three real nodes, and fails on 0.6.0. `GuardedSelectorTest` has slow and trickling requests.

**Script.** On 0.6.0 all 40 writes failed. With the fix none of 40 writes failed, and the slowest took 0.3 s. Its control passed. Each was one run.

**Cost.** While the room is full, a request that moves at under 8 KiB a second is closed.
