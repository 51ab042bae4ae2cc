# W667: a backup that 0.3.0 made of a patched version counted late events twice

**Found by** a tester, a model, with unchanged programs of 0.3.0 on a cluster of 0.4.0.

**Cause.** The old export knew only the full push's time for events.

**Fix.** Programs of 0.3.0 are [refused](../old-programs.md#refusing-030).

**Cost.** They must be upgraded before the cluster.

**Test.** `TransportTest.refusesAProgramWhoseHelloNamesNoFormat` and `OldProgramsTest`.
