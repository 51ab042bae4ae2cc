# H61: a server that restarted during a push could fail it

**Found by** the simulation: four seeds of `EmbeddedTest`. It came with W7's fix, and was never released.

**How it showed.** A restarted server logged an `IndexOutOfBoundsException`, and gave up the push's base, which aborts a running push.

**Cause.** Its base was sealed on disk, but the control state that it had saved was from before the seal. W7's fix reads the
manifest as soon as a base is whole.

**Fix.** A base gets its deltas only once the server's state has the push's manifest.

**Cost.** None.

**Test.** `EarlySealTest`, which failed before.
