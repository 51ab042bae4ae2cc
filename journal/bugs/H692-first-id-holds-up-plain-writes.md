# H692: with the controllers frozen, a plain write waits behind another's first write with an id

**Found by** a tester, a model, in release 0.4.0.

**Cause.** The first write with an id needs a command, and a client kept all of a dataset's writes in one order.

**Fix.** While the first batch waits for a controller, `WriteQueue` lets those pass that need only the log, and share neither a key nor a sequence with any batch that they pass. It looks every 100 ms, at up to 20,000 writes.

**Limits.** Nothing passes a write with a new schema, whose keys aren't encoded yet. Writes that can't pass still wait up to 10 s ([H32](H32-first-id-stalls-writes.md)).

**Cost.** None while the controllers answer.

**Tests.** `WriteStallTest.onlyWritesThatShareNoKeyWithAWaitingOnePassIt`, which failed before, a case of `WriteSequenceTest`, and `OutagesIT.aPlainWritePassesAnothersFirstWriteWithAnId`, which was an expected failure.
