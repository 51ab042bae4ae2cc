# W2200: with no server in reach, a put takes a default that a newer schema has replaced

It came with [the fix of H1240](H1240-schema-that-no-server-has-heard-of.md), and was in no release.

**Found by** the tester of that fix, a model.

**How it showed.** The only server was down, and a field's default was changed from 1 to 2. A client that had the new schema left the field out of a put. The row held 1 for good. Release 0.6.0 stores 2.

**Cause.** A client writes under the earlier schema until a server has shown the new one. A put stores each default, so it stored the earlier schema's.

**Fix.** If the new schema changes a default at any depth, writes take it, and so wait for a server as those with a new field do.

**Cost.** If a default changes while no server is in reach, puts and updates that name a schema wait, and are refused after 30 s. That includes those that leave nothing out.

**Tests.** `UnheardSchemaTest.aPutTakesNoDefaultThatSuchASchemaHasReplaced` failed without the fix. `SchemaHistoryTest` has a nested and renamed field.
On real processes, `trials/secure-cluster/W2200_put_takes_a_replaced_default.py` read 1 before the fix, and 2 after it and on 0.6.0.

**Seen beside it.** A write that waits for a server holds the client's later writes of that dataset for 10 s, and is then refused. The refusal blamed the controllers, which were up, and now names both causes.
