# H99: a test of the gateway's memory failed under load

**Found by** a model, running the gateway's tests on a busy machine.

**How it showed.** In `LimitsTest.aStalledUploadGivesWayToAPromptOne` the stalled client was dropped after 15 s with no message, in 32 of 400 runs.

**Cause.** The test's prompt client closed its sending side. If its whole request fitted in the kernel's buffers, Netty saw that and read the rest at once, as it
does at any closing. The request then never waited for room, so the gateway rightly ended nobody for it.

**Fix.** The prompt client keeps its connection open. The gateway, the limits and the other assertions are unchanged.

**Options.** The gateway could refuse such a request. It is no larger than what the kernel had buffered, and is carried out at once.

**Cost.** None.

**Test.** That one, which then passed in 400 of 400 runs, twelve at a time as before.
