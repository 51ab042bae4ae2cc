# S636: the commands of 0.3.0 restored erased keys

**Found by** a tester, a model, with unchanged programs of 0.3.0 on a cluster of 0.4.0.

**Cause.** Only the newer commands took a deleted dataset's ledger over.

**Fix.** Programs of 0.3.0 are [refused](../old-programs.md#refusing-030).

**Cost.** They must be upgraded before the cluster.

**Test.** `TransportTest.refusesAProgramWhoseHelloNamesNoFormat` and `OldProgramsTest`.
