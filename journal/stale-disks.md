# Old and empty disks under Kafka

The first design of the guard. [whole-disks.md](whole-disks.md) has what later proved wrong in it.

## Problem

Kafka assumes that a broker which crashed has lost data, and that one which returns has its own disk. Both are wrong
for Tarn, which syncs every append and must survive a restored or deleted directory. From Kafka 4.4's controller
(`PartitionChangeBuilder`, `ClusterControlManager`), read decompiled since no source jar was at hand:

- A broker that registers without its previous broker epoch leaves the set of eligible leaders. After a crash of all, that
  set ends up empty.
- With the set empty, the last known leader is elected without a look at its log. No setting turns this off.
- If that broker never returns, the partition has no leader, and an unclean election takes the first live copy.
- A voter is known by a directory id, which an old copy of its disk still has.

`RecoveryIT` shows the loss on stock Kafka: an old, cleanly stopped copy and a lagging node form a quorum and go on
without the records that only the third has: 1,911 of 7,669 in one run.

## Options

| Option | Why not |
|---|---|
| Accept it, and push again. Venice acknowledges in one region, so it doesn't promise this | Streamed writes can't be made again |
| Compare (last epoch, end offset), and elect the best copy | Kafka elects the last leader first. The rule is also unsound: Kafka commits records of earlier epochs without writing one of its own, so a copy with an uncommitted record of a later epoch can outrank one with a saved record |
| Compare, and hold back a node that is behind | Under load each node is behind on some partition's unsaved tail, so all would wait |
| Compare, and copy the best tail before starting | The same unsound rule, and a second replication protocol |
| Write election records into Kafka's controller by reflection | Depends on private code |
| **Decide one thing per node, whether its disk is whole, and tell Kafka the truth** | Chosen |

These were argued from the code, not built.

## The choice

At least two eligible copies hold every saved record, because the high watermark stops below two in sync. A broker
advances it under the same lock that its `fsync` holds. So Kafka's own elections are safe if the eligible set keeps
whole disks and drops the others.

- **A whole disk** goes through Kafka's log recovery offline, and then registers as cleanly shut down, with the epoch that the
  quorum has for it. It stays eligible, so a region that never returns needs no election of ours.
- **Any other disk** is erased, gets a new directory id and registers as unclean. Kafka drops it from the eligible set, and
  auto-join replaces its vote. Old and empty are one case. The price is a full copy where a tail might do.
- It registers only while each of its partitions has another eligible copy on a sound disk, which keeps the last-leader rule
  from ever firing for it.

Logs alone can't say whether a disk is whole, since a whole one may lack a peer's unsaved tail. Three other signs do:

| Sign | Catches | Misses |
|---|---|---|
| A count on disk that the voters remember | Any rollback that a voter saw past | The last 0.4 s; a silent witness |
| The stamp's own inode and birth time | Any restore from files, with no witness needed | Block-level snapshots |
| Kafka's high watermark checkpoint, and the metadata offset in the stamp | Files cut short | The last 0.5 s |

## What can't be decided

Let B stop, snapshot A, let A and C save more, crash both, and roll A back. A and B now hold exactly what they would hold
if C had been lost for good at the time of the snapshot. One history needs them to wait, and the other to go on. They wait
15 s for C and then go on, unless A's files are copies, in which case they wait for ever. Only a block-level rollback
with its one witness away is left exposed.

## Wrong guesses

- A separate marker file was the first idea for noticing copies. A restore over the existing directory would keep its
  inode, so the identity is in the stamp, which is replaced on every tick.
- Rebuilding every copied disk would have erased or stalled a cluster that was only moved.
- A rebuilt voter first counted as sound once it had registered. Until it votes again, a second rebuild would have
  destroyed the quorum.
- The first attempts to show stock Kafka's loss crashed all three nodes. One run lost 1,418 of 11,357 records and two lost
  none, presumably by which broker was left as the last leader. Clean stops take that chance out.
