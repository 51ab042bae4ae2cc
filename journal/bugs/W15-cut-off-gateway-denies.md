# W15: a cut-off gateway denied a dataset, and confirmed a define

**Found by** a tester, a model.

**How it showed.** A saved key got 404, a sound token 400, and a define 200 with no dataset.

**Cause.** `ControlView.sync` settles for any state, and refusals believed it.

**Fix.** A dataset or a session is denied only by a state that is proven to have every change from before the request. Otherwise the answer is `UNAVAILABLE`, on which clients
go elsewhere. A define starts from such a state too. The first fix believed a state of up to 5 s, so it could be wrong for the first 5 s of a cut.

**Cost.** A denial waits for the control log's next heartbeat, which takes up to about a second. A read with a shorter timeout gets `UNAVAILABLE`, and so does any while the controllers are down.
A Redis connection's later commands wait behind a denial, but one proof serves all that it had received (`DeniedDatasets`). Requests for datasets that exist wait for nothing.

**Tests.** `AdminAnswersTest`, whose `norDoesOneThatHasJustBeenCutOff` failed before, and `RedisTest.oneDenialServesAPipelineButNoLaterCommand`.
