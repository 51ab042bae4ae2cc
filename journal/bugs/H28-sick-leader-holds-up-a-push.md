# H28: one leader that can't store a push holds it up everywhere

**Found by** a tester, a model: report servers.md.

**How it showed.** With a lasting I/O error on one leader's base, the push had not ended after 311 s, and `tarn status` named
no trouble.

**Cause, as reported.** `BasePuller.review` follows the stream's leader whether or not its base grows, and `ReplicaWatch`
sees only replicas that don't serve or are out of room.

**Open.** No fix has been tried.

**Test.** `SickReplicaTest.aSickLeaderHoldsUpNoPush` is expected to fail. With a sick follower it passes.
