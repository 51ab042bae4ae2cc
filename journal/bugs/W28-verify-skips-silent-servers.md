# W28: verify passes without the replicas that it can't reach

**Found by** a tester, a model: report operator.md.

**How it showed.** With two regions' servers out of the operator's reach, though up, `verify` compared one replica of each
partition with nothing, and exited 0.

**Cause, as reported.** `Verifier.digestsAhead` drops every server whose first answer is `UNAVAILABLE`.

**Open.** No fix has been tried.

**Test.** `AdminAnswersTest.verifyNamesTheLiveServersThatItCantReach` is expected to fail. `AdminTest` relies on the present
behaviour for its silent server, which a fix must mark as down.
