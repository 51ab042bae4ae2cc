# S58: a DELETE that a frozen gateway held deleted a later dataset of that name

**Found by** a tester, a model.

**How it showed.** Python's `drop()` timed out at a frozen gateway, and was repeated through another. The dataset was defined again, and took a write.
When the first gateway woke, it deleted the new dataset.

**Cause.** The request has only a name. The gateway looked that up when it got round to it, though its caller had long hung up.

**Fix.** The gateway first looks the name up, then makes sure that the caller's end of the connection is still open, and then deletes that very dataset by its id.
A caller that still waits has not gone on to anything else. A pause before the check fails it, and one after it finds the id gone.

**Options.** A request could carry an id that its client has fetched first. That would also hold where the closing never reaches the gateway, but it needs a new call, and helps
neither released clients nor `curl`. Comparing with the id that the gateway knew on waking is a race with its own control state.

**Cost.** 40 ms for each change. A caller that shuts its sending side right after the request is refused.

**Test.** `LateChangesTest`, which fails without the check. The tester's script no longer shows it.

## A caller whose closing never arrives

**How it showed.** A caller whose machine dies, or whose proxy keeps its own connection open, still seems to wait. On real processes, a `DELETE` whose connection was
left open at a frozen gateway deleted the later dataset, on a new connection and on a kept one.

**Fix.** The gateway notes what the name stood for when the request came. If that was over 3 s ago and the name now stands for something else, it answers 409.
A request that comes during a freeze is read only afterward. So `Arrivals` ticks, and for 40 ticks after a gap of over 3 s it dates each request before the gap.
The same rule covers a gateway that waits for the controllers.

**Options.** It can't replace the first check, which alone sees a request that was held up on its way, or a caller that gave up within 3 s. Refusing whatever may have
waited would fail harmless calls after each stall. Without the 3 s, a gateway whose state is a moment behind would refuse a definition that follows another at once.
429 or 503 would have proxies send the late request to the next gateway.

**Cost.** A request that reaches a gateway within 2 s of its waking is refused too, if the dataset was changed during the freeze. So is one of several different definitions
that compete for over 3 s. A gateway has one more timer.

**Limits.** A change can still begin 3 s after it came, or 6 s if a freeze was too short to be noticed. A proxy that itself holds a request back, and then doesn't pass the
closing on, sends the very bytes of a new request. A late `PUT` still creates an empty dataset where one has come and gone meanwhile.

**Test.** `LateChangesTest.aCallerWhoseClosingNeverArrivesDeletesNoLaterDataset`, in place of the expected failure, in which no time had passed. It fails without the rule.
`aRequestCountsAsOldUntilAWokenGatewayHasRunForAWhile` is of the new class.
`aDeletionThatHasWaitedBrieflySparesALaterDataset` is expected to fail. What a proxy holds back has no test, as a gateway sees only a new request.

**Rerun.** The late `DELETE` and `PUT` got 409 on both kinds of connection, and the saved row stayed. With no change during the freeze, they succeeded.

## Revisions replace both checks (release 0.4.0)

**Problem.** Both checks guessed from outside whether a request was still meant, and each left a gap: under 3 s, or behind a proxy.

**Fix.** `GET /v1/datasets/NAME` gives a revision: the dataset's id, its schemas, and a count of renewals. A `DELETE`, or a `PUT` that changes the schema, names it in
`If-Match` or gets 428. The command carries it, and the fold refuses any other, so no clock is involved. Python, the Java admin and the command line read it
themselves, and read it again after a refusal, which is safe because their caller is still waiting. `Arrivals` and the 3 s rule are gone.

Java and the command line had the same kind of fault. A creation or a schema whose outcome was unknown could land after a deletion or a later schema.

**Options.**

- The id alone would end S58 as it was found. But a caller whose `drop()` timed out may define the dataset again, which changes nothing, and write to it. The late
  `DELETE` would still match. So a definition that names the current revision renews it, even if it changes nothing else.
- Renewing on every `PUT` would protect `curl` too, but an application that defines its datasets at each start would keep outdating an operator's revision.
- A control offset as the revision needs no new state for datasets, but it differs at each read, and an `ETag` should not.

**Cost.** `define` and `drop` make two requests, each of which waits for a current control state. Python clients of 0.3.0 can no longer delete or redefine. Until a cluster is in
format 4, the fold checks only the id, and a controller the number of schemas.

**Test.** `RevisionsTest` for the fold, `LateChangesTest` for HTTP, `AdminAnswersTest` for Java, and `test_late_copies_of_definitions_and_deletions_change_nothing`, in which
Python's requests are held back as by a proxy and then sent to a real cluster. With the fold's check taken out, four cases of `RevisionsTest` fail.

**Rerun.** A real gateway was frozen with a `DELETE`, a redefinition and two creations waiting on open connections, while another region changed three of those names. They got 412, 412, 409 and 200.
