# W1505: an event counted twice across a feed's upgrade from 0.4.0

**Found by** a tester, a model.

**How it showed.** After a restore, a producer sent an event twice within seconds, once to an `ingest` of 0.4.0 and once to one of 0.5.0. It counted twice.

**Cause.** Release 0.5.0 scopes a restored feed's ids by `ids_epoch`, which 0.4.0 doesn't know. So the two gave the event different ids.

**Fix.** Programs of 0.4.0 are refused. The same kind would have come back with 0.5.0, whose feeds don't know that a new restore's epoch continues an earlier one. Those restores need format 6, in which a feed of 0.5.0 can't write. See [the gate](../format-gate.md).

**Tests.** `OldProgramsTest`, `TransportTest.refusesAProgramWhoseHelloNamesNoFormatOrAnOldOne`, and the old `ingest` in `RollingUpgradeIT`.
