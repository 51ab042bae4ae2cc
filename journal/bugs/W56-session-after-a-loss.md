# W56: after the log had lost its end, a session read its own new write as absent

**Found by** a tester, a model, who restored all log disks from a snapshot while writers kept trying.

**How it showed.** A few writes were acknowledged before the replicas' halt was reported. Their sessions read them as absent until `accept-loss`.

**Cause.** Such a write took an offset of the lost history. A halted replica was past that offset, and so took the write for applied.

**Fix.** The log holds a stream back after a possible loss, until all its replicas have answered ([O4](O4-answers-without-lost-records.md)). `accept-loss` pads it
past the halted ones. A replica that was away then may still be further, so it serves no session from when it hears of the acceptance until it has matched the log.

**Wrong guesses.** At first the log nodes asked the servers only after an override. But disks that are all rolled back together agree with each other, and need none.
They then refused writes below the furthest replica that answered. That missed a server that was down, and ended when one fell silent.

**Left.** A server that has the lost records, and has heard neither of the acceptance nor from the log, still takes a later session's position for one of its own history.
No padding can pass a position that nobody knows. Sessions would have to carry the count of losses with each position, in tokens, requests and caches. That was not built. A smaller way, also untried: let the acceptance make a new
version, and a write raise its session to that, since a server that lacks a session's version already refuses it.

**Cost.** That of O4. After an acceptance, sessions' reads are retried for the moment that each replica takes to check.

**Test.** `LossFenceTest`, and `LostRecordsTest.aStoreFromBeforeAnAcceptedLossServesNoSessionUntilItHasMatchedTheLog`, which failed before the fix.
`aServerThatHasNotHeardOfAnAcceptedLossServesNoLaterSession` is expected to fail.
