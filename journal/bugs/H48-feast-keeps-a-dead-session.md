# H48: Feast never recovered once its dataset was made again

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** A process that wrote every second still failed all writes and reads 45 s later.

**Cause.** W45's fix renewed the shared session at the end of every write, also a refused one.

**Fix.** Only a saved write renews it, so it lapses after 10 s.

**Options.** Dropping it at each refusal would cost other threads their own writes for one bad value.

**Cost.** None.

**Test.** See [H57](H57-feast-threads-keep-a-dead-session.md), which replaced this fix.

**Rerun.** Its script no longer shows it, in one run without its variants.
