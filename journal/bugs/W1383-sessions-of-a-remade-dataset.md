# W1383: after a dataset was made again, a Redis pool's read lacked its own write

**Found by** a tester, a model. An earlier tester had seen the false refusal.

**How it showed.** A dataset was deleted and made again while a gateway was paused. A `SET` that waited for the gateway was saved, and a `GET` on another connection then gave the older value, in 4 of 6 rounds.
Callers that had given no token were told that their session was not from the dataset, over Redis and HTTP.

**Cause.** The gateway chose a call's session by the dataset that it knew before the call had caught up with the control state.

**Fix.** `SessionByDataset` chooses it when the call names the dataset that it has found. A call that still has the deleted dataset gets a session that nobody else keeps. An HTTP write without a token does the same.

**Cost.** Each Redis read or write makes one more small object. That was not timed.

**Tests.** `RedisSessionsTest.aCallThatFindsItsDatasetMadeAgainJoinsTheSuccessorsSession` and `andAnHttpWriteWithoutASessionIsNotRefused`.

**Rerun.** Before the fix, the tester's script showed the stale read in 2 of 4 rounds and the refusal in all. After it, neither showed in 6 rounds.
