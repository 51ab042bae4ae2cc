# H1: a lost region while going to three voters ended the log

**Found by** a tester, a model: report members.md, finds 1 and 4.

**How it showed.** East was destroyed after its first new voter had restarted, and no write was ever saved again. A new voter
that restarted while any other log node was down never became ready.

**Cause.** Each new voter joined Kafka's quorum by itself, so one region had half the votes until the operator had restarted
enough others. The guard counted the cluster file's nine voters where three existed, so any absence was a doubt, and the node
skipped 1,000 epochs. Without a vote it could not raise the quorum's epoch to its own.

**Fix.** Every log node runs Kafka's controller role, as an observer, and the quorum's leader gives and takes votes
(`Votes`, `VotePlan`). It enters the half state only once all who should vote have caught up, and takes the step back if the next
fails. In one run the six votes took 0.4 s, and the half state about 0.1 s. The guard counts the real voters (`Roster`), from its own
metadata log and the others' reports. A leader that hears of a higher epoch gives way to an election past it.

If the region is destroyed in the half state, one of its nodes votes under its former directory id, from an empty folder and
with no broker (`StandIn`). Of an even number of voters any two majorities share two, so one forgetful voter is harmless. The
`Judge` allows only one, and none that any node has in a list of odd length. Once the others have a quorum, the usual rebuild follows.

**Options.** Having Tarn's controllers add the votes would need a restart of each new voter, and a control log that saves.
Rewriting the survivors' metadata logs with a new list of voters would need no node of the lost region, but all survivors stopped at
once. Lowering a raised epoch would break a promise that the node may have made. Kafka's own joining is kept only for a rebuilt
voter, which must also work under a leader of an earlier release.

**Wrong guess.** The stand-in began at epoch 0, which worked in `VotersIT`, where the survivors restart. With the survivors running and the
lost node their leader, they still named it, and Kafka died on hearing that. It now skips epochs first. In one run since, with
the survivors running, the log was back 15 s after the lost nodes started.

**Cost.** A log node without a vote holds the controller's copy of the metadata too, and listens on `port` + 1. Neither was measured.
A region lost in the half state stops writes until its nodes are started again.

**Not covered.** On 0.2.0 one region could reach a majority of the votes. If it was destroyed then, no safe way back exists.

**Test.** `VotersIT`, `VotePlanTest`, `ChangingMembersTest`, and a lost region in `NineLogNodesIT`. Both cases of `VotersIT` failed before the fix, and
`ChangingMembersTest` failed with the roster put back to the file's voters.
The tester's script, also with `RESTARTED=0`, and a second one no longer show it. Clusters that 0.2.0 had left
with half their voters destroyed, and with a raised epoch, recovered after the upgrade.
