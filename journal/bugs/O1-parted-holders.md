# O1: of two holders that had parted, the later epoch won

**Found by** the design's own analysis, in [whole-disks.md](../whole-disks.md).

**How it showed.** One holder has an unsaved record of epoch 5. Under a later leader it drops that for another holder's record of epoch 4,
which is thereby saved, and nothing follows it. Both crash within 0.4 s, and the first comes back as it was before the drop. The
other then took its copy, and the saved record was gone. It takes two changes of leader in a moment, and a rollback of a disk.

**Cause.** Kafka saves records of an earlier epoch without writing one of its own. The two disks then look just as if the other
had been rolled back, in which case the later epoch is right.

**Fix.** As in Zab, a copy notes the epoch whose leader had all of it, before it helps to save a record of an older epoch
(`Confirmations`). Of two that have parted, the one that was confirmed later wins. A copy that is only a prefix of the other still takes the
rest, whatever its epoch. A follower first asks the leader whether it has parted, since Kafka's first fetch both asks that and acknowledges. A copy also notes its last
record's epoch before it drops records, and the cut is synced before the next fetch, so that what it has noted stays true.

**Options.**

- Save no older record until one of the leader's own is saved, as Raft does. Leaders would append empty records, which every reader of
  every release must then pass over.
- Have the follower that drops a later epoch wait until the voters have heard its next tick. This looked best at first. But the witnesses
  can be the very region that is lost, and a copy that catches up later has heard nothing.

**Cost.** An ordinary failover notes nothing, since no leader came between the last record and the present one, unless a follower
drops records. That takes one write of the stamp. After two changes of leader with unsaved records, or a crash of all, a follower also spends a round trip. Neither
was timed. The stamp has a new field, `confirmed_epochs`. A node of an earlier release notes nothing, and is ranked as before.

**Test.** `DamageIT.ofTwoHoldersThatHavePartedTheOneWithTheSavedRecordWins`, which fails with the old rule in `Tails`. Its earlier form
made both disks by hand, in a state that can no longer arise. Now real nodes drop the record and save the other, and only the rollback is by hand.
