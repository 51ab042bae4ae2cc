# H28: one leader that can't store a push holds it up everywhere

**Found by** a tester, a model: report servers.md.

**How it showed.** With a lasting I/O error on one leader's base, the push had not ended after 311 s, and `tarn status` named
no trouble.

**Cause.** `BasePuller.review` follows the stream's leader whether or not its base grows, and `ReplicaWatch`
sees only replicas that don't serve or are out of room.

**Fix.** Once the manifest is in, a follower knows that blocks are missing. If it gets none for 10 s, other than for its own
budget, it reads the batch log itself, and turns back to its leader if that gives none either. A base that can't be opened is
named as the replica's trouble.

**Options.** Before the manifest, a slow pusher looks the same as a sick leader. Giving up the lead would disturb a stream
that is sound. An embedded reader has no right to the log, and takes a donor once the push is served.

**Cost.** Such a push takes 10 s more, and the followers load it only after the seal. If a leader is merely that slow, its
followers read the log too.

**Test.** `SickReplicaTest.aSickLeaderHoldsUpNoPush`, which failed before the fix.
The tester's script no longer shows it: with either fault the push was served after 15 s.
