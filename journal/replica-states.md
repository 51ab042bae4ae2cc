# A replica's states, halts and room

## The problem

A replica was a set of flags and nullable fields, with one answer to every fault. Damage to any file deleted all of its
stores. A log that had lost records stopped it until the next restart. A dataset missing from the control state was taken
for deleted, so an emptied log made servers erase the last copies. An exception was logged and forgotten, and a full disk
left a region `healthy` while it fell minutes behind.

## States

`ReplicaState` is a sealed type whose cases hold their source, so leaving a state closes it. There are six states and not
five: between two sources a replica has none, and calling that "opening" or leaving it "following" a dead peer would bring
a flag back. `SourceRule` is the only place that ranks sources, for streams and bases alike.

## Should a halted replica answer?

| Option | Outcome |
|---|---|
| Refuse, as before | All replicas read the same log, so they halt together, and a fault in the log becomes an outage of reads |
| **Answer, with a lag that grows** | Chosen. What it has was written, and the lag says the rest. It feeds no peer and fails `verify` |

After an exception the store in memory may be half changed, so it is opened afresh from its files first. Only a halt over
lost records is noted on disk: a log that grows again hides that loss, while every other cause is met again or is gone.

A heartbeat that is saved *below* the replica's position proves a loss at once. It also had to be caught for another reason:
the replica had "reached" it already, and would have reported a small lag.

## What a store came from

A file with contents can be torn or flipped, and would need a checksum to tell damage from a foreign store, and a sync. The
*name* of an empty file needs neither. A store without one is adopted, which is the whole migration. Dataset and push ids
are random, so they name the log too.

## When is a dataset too large?

| Option | Outcome |
|---|---|
| Refuse all writes past 90% of the disk | Stops innocent datasets, and a laptop with 50 GB free |
| A quota for each dataset | Someone has to set it, and an unset one protects nothing |
| **A stream may take four times what is left** | Chosen. It needs no setting, always leaves room for others, and stops the largest first |

Writes stop only when most regions say so. One region's disks may be full for reasons of their own, and that region alone
should pay. It does so through the existing `impaired` flag, which nodes of the last release fold in the same way.

Compaction must write before it frees. So each append first takes its bytes from a counter that stops at a reserve.
Measuring twice a second would not do alone, since a backlog arrives faster than that.

## The budget's floor

Copies were halved whenever read p99 passed 2 ms, whatever the cause. They now yield only to latency above a baseline that
is measured while they rest. In `BudgetTest`'s model, on a virtual clock, with a floor of 16 MiB/s and a ceiling of 800:

| Read p99 | Mean rate of copies |
|---|---|
| 3 to 4 ms, whatever the copies do | 535 MiB/s; the old rule gives the floor |
| 1 ms, and 1 ms more for each 100 MiB/s | 88 MiB/s |
| 3 ms, and 2 ms more for each 100 MiB/s | 53 MiB/s |

It has not been measured on real servers.

## Keys with one hash

Each key was compared with all before it by reading both from the file. Each is now read once, for a second hash, and
5,000 are sealed in under a second. Probing is still quadratic, so a push with more than about 10,000 is refused. A seeded
hash would cure that too, but needs a new index format and a second hash in every read.

## Replicas that never had the lost records

At first only a replica that had applied the lost records halted. A wiped one found the shorter log whole, and read their keys
as absent with a small lag. The control state's note of a loss names a dataset, so halting on it would have stopped the sound
partitions too. A halted replica now tells its peers when they probe it, and the note only says when to ask. Those that are
merely stale go on answering. The others refuse: a large lag would not do, since their offsets would satisfy a session that
had seen a lost write. The price is that one replica which returns with more lost records stops its partition's reads until
that loss is accepted too.
