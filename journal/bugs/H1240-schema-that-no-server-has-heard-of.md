# H1240: without controllers, a partition waits at a schema that no server has heard of

**Found by** the simulation ([restored checks](../restored-checks.md)).

**Cause.** A writer learns of a new schema just before all controllers stop. Servers take the control state only from controllers and each other, so replicas wait at its write, with an honest lag, until a controller is back.

**Fix.** `HeardSchemas` notes what a client has heard only from controllers. Until a server has shown a new schema, the client writes under the one before. A write that needs the new one waits for a server, and is refused after 30 s.

Servers could instead read schemas from the control log. But readers take their schemas from the servers' state, and only controllers check that the log is the one that this state came from.

**Cost.** While no server is in reach, a write that needs a schema from that time is refused. It used to be saved.

**What is left.** A client that has never heard of the dataset from a server writes under its newest schema, or no new writer could start while all servers are down. So do clients of 0.6.0.

**Tests.** `UnheardSchemaTest`, whose first case was the expected failure. The bug has shown only in the simulation.
