# Freshness without appends

## Problem

A replica's lag rested on a heartbeat that its leader appended each second, in each region. Each cost three brokers an `fsync` and
4.6 ms of CPU together. With 200 datasets of 12 partitions that is 7,200 appends a second, and 800 partitions that are never idle on
each of nine brokers. A broker's cost follows its busy partitions.

## Options

| Option | Why not |
|---|---|
| Fewer heartbeats | The reported lag grows with the gap, and followers pass over a leader at 2.5 s |
| One heartbeat for many partitions | It says nothing of a partition with another leader |
| Ask the partition's leader for its end | A deposed leader answers too |
| Ask the leader, and one follower for its epoch | Two stale brokers and a copy that is moving defeat it, and it costs a question between regions for each partition |
| A lease on the metadata | Lag may not depend on a timeout |
| **Date each broker's metadata by a majority of voters, and let any copy that is in sync answer** | Chosen |

These were argued, not built. The choice is Raft's read index, taken once for a broker instead of once for a read. It adds no
call between log nodes, since the guard's ticks already reach the voters.

## Details that matter

- The answer is the copy's end and not Kafka's high watermark, which lags on a follower and can fall on a new leader. An
  unsaved tail only delays the replica's claim.
- Only a voter on a sound disk counts, since a rebuilt one may have lost what it acknowledged. The voters are the quorum's own,
  not the cluster file's.
- Heartbeats come back only after 5 s without a proof. At once, every failover would have set all idle partitions syncing just when
  the brokers were busiest.
- A partition that can't save gets no proof, though its end is known. Its failing heartbeat is what raises the alert.

## Three voters a region

A region and one more node are two of three voters, or three of six. Nine is the least that leaves a majority. The control log
needs two copies a region and three in sync, which no one region can supply. Both follow one setting. It can't be the default, because
the log records who votes, and a released cluster's file must go on matching that record.
