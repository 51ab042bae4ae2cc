# W1065: a replica gave an erased key as absent before it knew the erasure

A tester (a model) suspected it from the code, and the test below then showed it. The answer had position 0, so the session could read the row again at another replica.

**Cause.** A replica in a region that no push waits for could load a rewrite while its stream lagged. The version's lowest position was still its cut.

**Fix.** A replica that serves a version from a rewrite answers only from the position at which that rewrite's erasures are in the stream.

**Test.** `PurgesTest.aReplicaThatLacksTheErasureDoesNotAnswerFromARewrite`.

**Cost.** Such a replica refuses reads of that version until its stream has caught up.
