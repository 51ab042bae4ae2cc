# S11: writes after an accepted loss landed below a cut

**Found by** a tester, a model, from a lead in the simulation.

**How it showed.** The log lost records back past a version's cut. After `accept-loss` no replica served until the log had
grown past the cut again, and the writes that got those offsets were never read.

**Cause.** Accepting a loss only counted it, and the log gave the lost offsets out again.

**Fix.** The controller first pads each partition with heartbeats, past every cut and every halted replica's position, which
regions now report. The halted replicas keep writes and pushes out meanwhile. For some seconds after an override nothing has
halted yet, so a writer also checks each offset against the cuts that it knew, and reports one below them as unknown.

The padding opened W50.

**Options.** Lowering the cuts would make a version's number stand for two cuts, and a checkpoint names offsets within it.
Padding by the log nodes, before they serve, would also close those seconds; they would have to write batches into their
copies, and agree on them.

**Cost.** One small record for each lost offset. After a very large loss the command may time out, and goes on when repeated.

**Test.** `AcceptedLossTest`: `aLossThatPassesACutHidesNoLaterWrite`, `aWriteThatGetsBelowACutBeforeTheHaltIsNotCalledSaved` and
`aSessionThatSawLostRecordsGoesOn`. All three fail with the fix taken out, and neither script shows the bug any more.
