# S6: one disk saved once another program had lowered a setting

**Found by** a tester, a model.

**How it showed.** With two copies down and `min.insync.replicas=1`, writes were acknowledged from one disk until a controller put
the setting back. That region's loss took them. In S5 two copies of one region did the same during a move.

**Cause.** Kafka counts copies, up to a number that any program can change, and only a controller mended that afterwards.

**Fix.** Each of Tarn's partitions is a `GuardedPartition`. Its leader takes no append, and takes no record for saved, unless the
copies in sync are in a majority of the regions that hold the partition. A copy that a move is adding counts among those in sync,
but its region doesn't raise the majority until the move has ended. Kafka's quorum also elects no copy that is out of sync,
whether a setting (`CleanElections`) or a command asks for it.

**Options.** Forcing the topic's number still counts copies. A higher number must be obeyed, since Kafka's quorum takes copies for
whole while a partition is below it. Refusing the change would not cover a topic that has it already.

**Moves.** A program could also move all of a partition's copies into one region, which then saved alone. A leader can't tell that from a cluster that
grows from one region. The quorum can, since it sees the step: it refuses a move to fewer regions than the partition has, unless three are left (`MoveRules`).
The members' own changes keep the same rule.

**The last copies in sync.** Kafka forgets those whenever that setting changes, and keeps no such list while it is 1. If the one copy in sync was then lost, no other
could be elected, though it had all that was saved. The quorum now leaves the setting as it is if it would become 1, or while a partition is in sync in one region
alone (`MinimumRules`). It warns, and the caller sees what it would if a controller had put the setting back at once. A list that was forgotten before the upgrade stays so.

**Cost.** None measured. The regions are counted once for each change of a partition's state.

**Test.** `SavingIT.oneRegionSavesNothingByItself` and `neitherASettingNorACommandElectsACopyThatIsBehind`, which both failed before
the fix. The tester's script no longer shows it: none of 581 saved writes was on one disk.
`noMoveLeavesAPartitionInFewerRegions` fails without the rule for moves. `LostLogIT` and `SyncIT` used to make such moves. The first now expects the refusal,
and the second drops a follower in the leader's own region.
`oneRegionSavesNothingByItself` now makes its topic with the low setting, since a change to it is overruled, and checks that the list is kept.
