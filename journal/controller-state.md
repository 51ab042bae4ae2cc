# The controller's state

## The problem

Three regions must agree on one current version, and 4,500 servers and their clients must learn of placement changes
within a second. A controller may pause and wake beside its successor. No safety promise may rest on a timeout.

## Options

Only the last was built, and none of the others was measured.

| Option | Why not |
|---|---|
| A coordination service, as Venice has with ZooKeeper and Helix. There each region swaps by itself | A second replicated system to run across regions |
| Raft among the controllers | Controllers would need disks, and the log already is a consensus across regions |
| Every server reads the control log | 4,500 more consumers on one partition, and clients would need the log to read |
| **A pure fold over the control log. Only controllers read it; others long-poll the records and fold them too** | Chosen |

The fold rejects what is no longer valid, so a controller needs no lease: a deposed one's records carry an old term.

## Decisions within it

**Health is counted in heartbeats.** The fold has no clock, so a region is gone when the others have each sent about ten
without it. Two things could distort the count. Urgent progress therefore travels in a record that isn't counted, and a
controller has at most three heartbeats in flight, so the end of a log outage brings no flood.

**A region's applied offset stops at the last command or activation.** Otherwise each report of progress is itself a record
for servers to apply and report.

**An unknown topic is retired in the log before it is deleted.** Topics are created before the record that names them, so
one may look abandoned. An age limit alone fails when its creator pauses for longer. With the retirement in the log, the
fold orders the two. Only the last 1,024 retired ids are remembered.

**The planner is a pure function, run again on each change.** It plans all moves and starts those within the budget.
Planning within the budget would hand a busy server's share to others, to be moved again.

**Partitions share replica sets** (30 servers and 90 partitions give 10 sets), so a third of the servers can answer a
whole batch; see [fan-out](fan-out.md). Random sets would spread a rebuild over more sources, at the price of more
messages for each batch-get. Rendezvous hashing needs no state, but with three partitions a server it is far from even.

## What failed

The property test for moves found 12 copies for a minimum of 9, on going from 9 servers to 8. The first guess was a greedy
choice of targets, and a second pass over them didn't cure it. The cause was the shared sets: a lost server's two mates
already hold all its partitions, so they can take none, and evening that out costs about 2/(n-1) more. Rings of fewer than 12
servers now shift by one on each lap.

The second pass stayed, since it helps elsewhere. Over 6,000 random additions, drains and losses, 4 exceeded 1.2 times the
minimum without it, and 1 with it (40 copies for 32, growing from 13 servers to 17). So the bound is typical, not
guaranteed. The minimum here is what the servers gained on balance. The regular test runs the first 600 of those cases.

On real processes, killing the region whose broker led the control log made the standbys of both other regions take over:
they took the log's stall for their controllers' silence. That was safe, but restarted every wait. A standby now first
appends a record of its own, and claims only if heartbeats stay away for a second after that has come back.

## Measured

One run on the default local cluster with real Kafka, on a heavily loaded 32-core machine, as seen by a client:

| | |
|---|---|
| A rollback is confirmed in all regions | 0.2 s |
| A standby takes over from a paused controller (before the change above) | 2.4 s |
| A paused server leads nothing | 1.9 s |
| A killed region, its broker included, stops being healthy | 7.0 s |

One real controller on the in-memory log in virtual time, with 1,500 simulated servers that report and poll twice a second,
one dataset of 8,192 partitions and 200 of 12. This was a one-off run on a heavily loaded AMD EPYC machine. The CPU time
includes encoding the reports and replies, but no sockets and no Kafka.

| | |
|---|---|
| Idle | 0.03 of a core |
| The 3 s after 150 servers die | 1.4 s of CPU |
| The state, with one region placed | 313 KB |

An idle cluster of three regions appends six records a second. A snapshot follows every 4,096 records.

## At 1,500 servers a region

`tarn bench control` found what the run in virtual time could not. The figures here are from a machine with a load
average of 60 to 170, so they show direction only.

| Problem | How it showed | Change |
|---|---|---|
| A plan was one record for each dataset, and folding any record copies the map of 4,500 servers | Placing 201 datasets never finished; in a later profile, that copy led both CPU and allocation | One record for each plan |
| Each death was planned at once, and each plan woke every server | A start flapped for 51 s and 958 records | Plans keep a distance. The next start took 2.5 s and 45 records, at a lower load |
| A client rebuilt a dataset's whole route for any change, under the lock that reads take | 56 ms a change | Unchanged partitions are reused: 5 ms |

Three more were changed on arithmetic alone. A controller would have sent 3 MB to each of 1,500 servers, which takes 36 s
at 1 Gbit/s against a timeout of 1.5 s; so 40 relays hand the state on, and large answers are rationed. Every server compressed and saved the state twice a second
during any change. And every server reported after every change, though only commands and activations are waited for.

A wrong guess: spreading the fallback peers, so that each server asked its own neighbours. The simulation showed servers
that stayed stale after the controllers were back, probably by following each other in chains. All ask in one order again.

## Crowds

**150 deaths at once took 2.5 s in one run and 3.1 s in the next.** Reports are spread over half a second, so the deaths are
found out over half a second. The first plan covered some of them, and its size set the distance to the next. The
controller now waits, for at most 0.7 s, while other servers are about to be found down, and plans once. A shorter
timeout would have met the target too, at the price of more false deaths; it was not tried.

**A start of all servers with no saved state flapped.** On 8 busy cores:

| | Until all are up | Control records |
|---|---|---|
| Before | 29 s | 705 |
| The state compressed, and no placement while a crowd returns | 18 s | 386 |
| Relays pass on the bytes that they got | 7.7 s | 242 |
| Progress waits for the heartbeat while a crowd returns | 12 s | 157 |

Compression had been dismissed as useless on checksums and offsets. Most of the state is servers' names, and 3.0 MB became
0.62 MB; the benchmark's offsets are all alike, so a real state will shrink less. After that the count of live servers only rose, but a trace
showed the servers' process busy throughout: each of 120 relays compressed the state anew every second.

Each row is one run, so the last two may differ by noise alone. In the last, 10 servers were taken for dead for a moment,
probably as the one process that plays all 4,500 was short of CPU. The fold's copy of the server map for each record remains.

## A drained server keeps its replicas for 30 s

A drain is mostly the first step of a restart. While its replicas moved at once, clients could return only after they had
been copied back: 1.5 to 2.3 s with tiny data, and as long as a rebuild with real data. With the same wait as for a server
that is down, they return in 0.4 to 0.5 s. A drain for good starts 30 s later, which is little beside the copies.

## Returning to the controller

After all controllers had been down, servers that had fallen back on one another kept to those chains for 5 s or more, since a
source counts as fresh for 2.5 s. Each hop adds up to 0.5 s, so reads reported a lag over 2 s. The scripted simulation showed it in
2 of 300 schedules. A server now tries its preferred sources at every poll while its state is over 1 s old, and 2,000 schedules pass.
