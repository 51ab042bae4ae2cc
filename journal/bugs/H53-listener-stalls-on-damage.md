# H53: a listener that met damage never had it repaired

**Found by** the simulation, in CI.

**How it showed.** With a byte flipped in an embedded reader's stream store, its listener failed each second on the same frame,
and heard nothing more. `EmbeddedTest` failed on 7 of its 400 seeds once other fixes had shifted the schedules. On 25da43d9 it
fails on 4 of the seeds from 401 to 800.

**Cause.** `ChangeFeed` reads the stores past the read path, which is what reports damage.

**Fix.** Its reads go through `Serving.read`, which has the damaged store copied again.

**Options.** The first guess was H39's change to `FrameReader`, as the trace doesn't show flips.

**Cost.** None.

**Test.** `EmbeddedTest.damageThatOnlyAListenerMeetsIsRepaired`.
