# H34: an embedded get in a callback stopped the client

**Found by** a tester, a model.

**How it showed.** The client's reads neither ended nor timed out.

**Cause.** An embedded read's future didn't refuse a wait on the client's threads.

**Fix.** It is a `ReadFuture` too, which also refuses on the client's and the reader's own loops.

**Options.** Refusing in `TarnClient.await` would miss `join`.

**Cost.** One more future for each embedded read.

**Test.** `EmbeddedIT.aReadThatMustWaitIsRefusedOnTheClientsOwnThread`.

**Rerun.** Its script no longer shows it, in one run without its variants.
