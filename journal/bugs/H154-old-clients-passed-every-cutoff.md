# H154: gets without a priority passed every cutoff

**Found by** reading, in the check of changed tests. No release has it.

**Cause.** A client of 0.3.0 sends no priority, and the new `Shedder` let such gets through, trusting that client's own limit. At 1.5 times capacity, with a timeout of 10 s,
they waited 9.2 s in simulated time.

**Cure.** The server draws a priority for each such get, and they then wait under 250 ms. The parts of one read draw apart, as they were shed apart in 0.3.0.
Giving them all the lowest priority was rejected, since any cutoff would then refuse every read of an application that has not been upgraded.

Three kinds of new gets had no priority either:

| Get | What happens now |
|---|---|
| A probe, from a client or a gateway | It names no dataset, so it is answered before the `Shedder` sees it. Any refusal would also have shown life |
| A writer's question whether a replica has its write | It can be shed. The writer then asks the log after 500 ms, as it does when a replica is silent |
| The embedded reader's | It now sends the highest priority, so it waits for its own disk as before |

**Test.** `ShedTurnsTest.aStandingQueueIsCutForClientsThatSendNoPriority`, which failed before.
