# H692: with the controllers frozen, a plain write waits behind another's first write with an id

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. The first write with an id needs a command, and a client keeps all of a dataset's writes in one order.

**Open.** No fix has been tried.

**Test.** `OutagesIT.aPlainWritePassesAnothersFirstWriteWithAnId`, which is expected to fail.
