# H1240: without controllers, a partition waits at a schema that no server has heard of (open)

**Found by** the simulation ([restored checks](../restored-checks.md)).

**Cause.** A writer learns of a new schema just before all controllers stop. Servers take the control state only from controllers and each other, so replicas wait at its write, with an honest lag, until a controller is back.

**Open.** Servers could read schemas from the control log, but only controllers check that it is the log that the state came from. No fix was tried.

**Test.** `UnheardSchemaTest`, which is expected to fail.
