# O1: of two holders that have parted, the later epoch wins (open)

**Found by** the design's own analysis, in [whole-disks.md](../whole-disks.md), and listed in review.md.

**How it shows.** One holder has an unsaved record of epoch 5. Under a later leader it drops that for another holder's record of epoch 4,
which is thereby saved, and nothing follows it. Both crash within 0.4 s, and the first comes back as it was before the drop. The
other then takes its copy, and the saved record is gone. It takes two changes of leader in a moment, and a rollback of a disk.

**Cause.** Kafka saves records of an earlier epoch without writing one of its own. The two disks then look just as if the other
had been rolled back, in which case the later epoch is right. So no rule in `Tails` can choose, and a wait would also stop the
cases that `DamageIT` wants mended.

**Options,** none built.

- Save no record of an earlier epoch until one of the leader's own is saved, as Raft does. An idle partition would never save its
  end, unless leaders append empty records.
- Have each copy note the epoch that it follows before it acknowledges, as Zab does. That is a sync in every failover.
- Have a follower that has dropped a later epoch than it is then sent wait until the voters have heard a later tick of its disk. A
  rollback past the drop is then seen as any other. This costs nothing in an ordinary failover, and looks best.

**Test.** `DamageIT.ofTwoHoldersThatHavePartedTheOneWithTheSavedRecordWins` makes the two disks by hand, and is expected to fail. A fix
that prevents that state must replace it.
