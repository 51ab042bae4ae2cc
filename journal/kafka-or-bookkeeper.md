# Kafka or BookKeeper, when a part is slow

## Problem

A dead log node costs a few seconds. A slow disk or link costs every region its writes for as long as it lasts, because a
Kafka leader waits for all copies that are in sync, and the quorum's leader hears every broker's heartbeat. BookKeeper
acknowledges from any two copies, so it might not have the problem at all.

## The trial

Neither ran under Tarn. Both had nine 2-core machines, TLS, and round trips of 30, 50 and 80 ms between regions. With
BookKeeper each region wrote ledgers of its own. The supervisor was a prototype beside Kafka. Cells give the time until
the healthy regions' save p99 was within 1.5 times its usual figure, and the p99 from 10 s on.

| Fault | Kafka as Tarn sets it | Kafka with a supervisor | BookKeeper |
|---|---|---|---|
| None | 570 ms | 410 to 910 ms | 56 ms |
| 800 ms to the region that leads the quorum | Writes stop | 7 to 10 s; 300 to 870 ms | At once; 68 to 80 ms |
| 400 ms to it | Never; 2.5 s | 6 to 7 s; 480 to 620 ms | At once; 66 to 76 ms |
| One disk at 300 IOPS | Never; 10 s | 6 to 9 s in three runs of five, 14 s or never in two; 420 to 1,200 ms | At once; 85 ms |
| One link cut | Half of one region's writes fail | 3 to 7 s; 550 to 1,300 ms | At once; 62 to 68 ms |

None of 5.5 million acknowledged records was lost. Changing Kafka's timeouts cured none of the faults.

The supervisor times an `fsync` and a call to each region on every node. The quorum's leader alone acts on that. It resigns
if it is badly placed, has Kafka fence a slow broker by refusing its heartbeats while two other copies are in sync, and
moves leaders to the region that reaches both others.

## The choice

Kafka stays. BookKeeper's figures are its best case: Tarn needs one order for each partition, which would take a tier of
owners, and a slow owner is the same problem again. Its third copy keeps holes, and a silent bookie grows the writer's
memory. It would be the better log only if saves had to take under about 200 ms.

Kafka's cost is in busy partitions. On disks of 3,000 IOPS with 96 writers, 36 copies a broker gave a save p99 of 7.6 s,
and 3 copies 0.58 s.

[The log's supervisor](log-supervisor.md) says what became of the prototype.
