# H1212: after a burst with resets, an idle gateway refused every large get

**Found by** a tester, a model.

**How it showed.** Gets of 10,000 keys got 429 until the gateway was restarted, in 2 of 2 runs.

**Cause.** Closing a connection dropped its wait for room without an answer. So the request never ended, and never gave back the room for its parsed JSON.

**Fix.** Closing fails the wait.

**Cost.** None.

**Test.** `LimitsTest.aWaitForRoomFailsWhenItsConnectionCloses`. The tester's script passed in one run with the fix.
