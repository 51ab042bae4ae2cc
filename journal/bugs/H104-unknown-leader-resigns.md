# H104: a log node with an empty disk ended when the quorum's leader resigned

**Found by** CI, in one run of `RandomCrashIT`.

**How it showed.** A node that had started on an empty disk ended with "Unknown leader endpoints". Nothing starts it again in that test, and another node rightly waited for it.

**Cause.** Kafka 4.4's leader resigns without saying where it is. The receiver looks that up in its own list of voters, and an exception there is fatal. An empty disk has no list
until its first fetch, and an old one may lack that leader. Tarn's supervisor makes leaders resign more often than Kafka does.

**Fix.** `Resignations` answers such a request with the error that stands for an unreachable node, so the leader tries again or goes on without it. The test that failed is unchanged.

**Options.** Refusing it in the authorizer would end the sender, for which that error is fatal. Filling in the address from the cluster file would fail for a leader that the file lacks.

**Cost.** Such a node hears of the resignation only with the next leader. It has no vote to give meanwhile, unless its list is merely old.

**Answers.** Kafka takes the same fatal step for an answer that names a new leader without its address. `UnknownLeaders` has all six kinds of such answers count as not received, so Kafka asks again.
That has not been seen on real nodes. `GuardedQuorumTest.anAnswerThatNamesALeaderWithoutItsAddressEndsNoNode` gives Kafka's real client such an answer to a fetch, and failed before.

**Test.** `ResignationIT`. Without the fix the node closes the connection without an answer.
