# H98: an embedded reader's scan that met damage never had it repaired

**Found by** a model, reading the code.

**How it showed.** In the simulation, with bytes flipped in a base or a stream store, a scan failed with `CORRUPT`. Nothing reported the damage, so only a get or a
listener that met it too could end that.

**Cause.** As in [H53](H53-listener-stalls-on-damage.md): the scan's cursor reads on the caller's thread, past the read path and the replica's jobs.

**Fix.** Each step of the cursor reports damage as a listener's reads do, and the scan fails with `UNAVAILABLE`. That report now also knows the exception by which a base
names itself. It would have had the stream store copied in the base's place.

**Options.** `Serving.read` for each row would end a scan whenever the replica stops serving, though its snapshot is whole, and could blame a store that has been replaced since.

**Cost.** None.

**Test.** `EmbeddedScanTest.damageThatOnlyAScanMeetsIsRepaired`, which failed before for both kinds of store.

**Rerun.** The tester's script gave one `UNAVAILABLE`, and then a whole scan. So did 48 kinds of damage that another tester tried.
