# S58: a DELETE that a frozen gateway held deleted a later dataset of that name (partly open)

**Found by** a tester, a model.

**How it showed.** Python's `drop()` timed out at a frozen gateway, and was repeated through another. The dataset was defined again, and took a write.
When the first gateway woke, it deleted the new dataset.

**Cause.** The request has only a name. The gateway looked that up when it got round to it, though its caller had long hung up.

**Fix.** The gateway first looks the name up, then makes sure that the caller's end of the connection is still open, and then deletes that very dataset by its id.
A caller that still waits has not gone on to anything else. A pause before the check fails it, and one after it finds the id gone.

**Options.** A request could carry an id that its client has fetched first. That would also hold where the closing never reaches the gateway, but it needs a new call, and helps
neither released clients nor `curl`. Comparing with the id that the gateway knew on waking is a race with its own control state.

**Cost.** 40 ms for each change. A caller that shuts its sending side right after the request is refused.

**Left.** A caller whose machine dies, or whose proxy keeps its own connection open, still seems to wait. That was not run on a cluster.
`LateChangesTest.aCallerWhoseClosingNeverArrivesDeletesNoLaterDataset` is expected to fail.

**Test.** `LateChangesTest`, which fails without the check. The tester's script no longer shows it.
