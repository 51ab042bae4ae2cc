# Figures on the way to release 0.7.0

Each comparison ran the old and the new build in turn, three times each unless it says otherwise, on a virtual machine of 32 AMD EPYC cores with JDK 25.
The machine ran nothing else, though its host had other tenants. Each section may have had another machine. **Old** is commit `048debf39`, from before the work on speed,
except in the first section. The scripts under `trials/` were the new commit's in both. Lists give the runs in their order.

## The main job

Release 0.6.0 (`3ff2de1d`) and `f1e4cb83e`, on all cores. Valkey ran from the old checkout.

    ./tarn bench ladder --shape main-job 740k:push:bracket valkey:540k:push:bracket   # 0.6.0
    ./tarn bench ladder --shape main-job 770k:push:bracket                            # new

| Highest rate held, thousand keys a second per core | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 0.6.0 | 699 | 699 | 831 or more |
| New | 726 | 771 | 816 |
| Valkey | 510 | 607 | 572 |
| New over Valkey | 1.42 | 1.27 | 1.43 |

**The target of 1.6 is missed.** The new median is 10% higher, but lies within the old range, so no gain is shown. No harm to reads beside a push shows either, and Tarn's pushes took 21 to 23 s in both builds.
The builds began at different rates, so their steps differ by up to 4%. A bracket ends at the first failure above a rate that held. Both builds held most in run 3, where a void first trial gave them more trials to warm up in.

| Run | Store | Rate | Verdict | p99 of each window, ms | p99.9 | Stolen, % | Server's ns a key |
|--:|---|--:|---|---|--:|--:|--:|
| 1 | 0.6.0 | 740 | failed | 19.58/2.48/2.10 | 27.0 | 0.2 | 1,250 |
| 1 | 0.6.0 | 699 | held | 3.70/1.71/1.93 | 7.5 | 0.1 | 1,242 |
| 1 | Valkey | 541 | failed | 46.08/1.50/1.22 | 71.7 | 0.2 | 1,573 |
| 1 | Valkey | 510 | held | 1.20/1.15/1.07 | 4.0 | 0.1 | 1,568 |
| 1 | New | 769 | failed | 6.14/11.14/2.32 | 23.8 | 0.4 | 1,238 |
| 1 | New | 726 | held | 2.46/2.22/1.91 | 3.8 | 0.1 | 1,212 |
| 2 | 0.6.0 | 740 | failed | 5.54/2.77/4.51 | 11.6 | 0.2 | 1,281 |
| 2 | 0.6.0 | 699 | held | 2.61/2.99/2.53 | 5.1 | 0.2 | 1,346 |
| 2 | Valkey | 542 | held | 1.34/1.10/0.94 | 6.5 | 0.0 | 1,494 |
| 2 | Valkey | 570 | held | 1.13/1.30/0.97 | 2.9 | 0.1 | 1,454 |
| 2 | Valkey | 607 | held | 1.24/1.38/1.18 | 2.2 | 0.0 | 1,406 |
| 2 | Valkey | 642 | failed | 162.82/183.30/183.30 | 223.2 | 0.0 | 1,438 |
| 2 | New | 771 | held | 4.16/2.26/2.11 | 8.3 | 0.1 | 1,180 |
| 2 | New | 817 | failed | 6.75/2.80/2.53 | 10.8 | 0.1 | 1,162 |
| 3 | 0.6.0 | 741 | void | 9.86/2.72/2.61 | 14.1 | 0.5 | 1,262 |
| 3 | 0.6.0 | 697 | held | 2.64/1.70/1.56 | 4.5 | 0.2 | 1,225 |
| 3 | 0.6.0 | 741 | held | 2.16/1.70/1.62 | 3.5 | 0.0 | 1,157 |
| 3 | 0.6.0 | 788 | held | 1.84/2.22/1.70 | 7.4 | 0.0 | 1,113 |
| 3 | 0.6.0 | 831 | held | 2.37/2.50/1.72 | 5.0 | 0.0 | 1,047 |
| 3 | Valkey | 540 | held | 1.08/1.05/0.87 | 2.7 | 0.1 | 1,447 |
| 3 | Valkey | 572 | held | 1.12/1.17/0.93 | 3.6 | 0.0 | 1,388 |
| 3 | Valkey | 607 | failed | 5.92/79.87/1.08 | 106.5 | 0.0 | 1,386 |
| 3 | New | 770 | void | 13.38/4.22/2.88 | 35.6 | 0.7 | 1,244 |
| 3 | New | 727 | held | 4.80/2.50/2.02 | 10.7 | 0.9 | 1,242 |
| 3 | New | 770 | held | 2.70/2.42/3.04 | 5.9 | 0.4 | 1,194 |
| 3 | New | 816 | held | 3.02/2.54/2.64 | 4.6 | 0.2 | 1,140 |
| 3 | New | 864 | failed | 6.24/3.98/3.66 | 9.3 | 0.5 | 1,123 |

Earlier there was one run each. Old held 716 and failed 758, `33a00ad76` held 755 and failed 799, and Valkey held 546 and failed 580.

## Scoring

Old and `f292444e5` on eight cores, without Valkey: `./tarn bench ladder --one-region --shape score-100x15KB 450k 530k:bracket`.

| | Old | New |
|---|---|---|
| Highest rate held, thousands | 526, 503, 501 | 472, 633, 505 |
| A server's ns a key near 530,000 | 1,465, 1,513, 1,587 | 1,701, 1,382, 1,727 |

No gain is shown. The old code is near 531 here, though release 0.6.0 had been measured at 397. That points to the machine, but the two weren't run in turn.

## Bytes, handshakes and lone writes

Old and `d738091c5`. **The four scripts ran at once,** on cores of their own and one disk. Figures in brackets leave out the compilers.

| `trials/tls/bytes.py`, CPU-seconds a GB | Old | New |
|---|---|---|
| A cold push, log node | 40.3, 31.9, 34.9 | 23.8, 22.4, 25.9 |
| A cold push, server | 23.8, 17.6, 17.0 | 10.9, 9.2, 10.5 |
| A warm push, log node | 16.8, 14.1, 10.7 (12.5, 9.4, 8.1) | 9.8, 7.2, 8.5 (6.6, 5.6, 6.1) |
| A warm push, server | 8.3, 6.2, 5.5 (6.8, 4.1, 3.9) | 4.9, 4.3, 4.4 (3.3, 2.9, 3.1) |
| A warm stream, log node | 139, 147, 132 (122, 122, 107) | 123, 108, 119 (99, 89, 100) |
| A warm stream, server | 18, 25, 21 (11.5, 13.6, 11.3) | 22, 20, 21 (11.4, 11.1, 11.7) |

No median is halved. The relay didn't run here; [cheap-tls.md](cheap-tls.md) has its figures.

| `trials/tls/handshakes.sh`, ms at both ends | Old | New |
|---|---|---|
| Tarn, cold | 23.1, 16.6, 14.4 (14.2, 8.2, 7.0) | 17.7, 14.1, 13.8 (8.7, 6.7, 6.4) |
| Tarn, tenth round | 2.8, 2.3, 2.5 (1.8, 1.5, 1.4) | **3.3, 4.1, 3.6** (1.9, 2.1, 1.7) |
| Kafka, cold | 59.9, 43.2, 41.2 (21, 15, 14) | 7.9, 9.5, 6.7 (4.4, 5.1, 3.7) |
| Kafka, tenth round | 8.5, 16.6, 14.5 (6.1, 7.9, 8.0) | 3.9, 5.1, 6.8 (1.8, 2.6, 2.6) |

Tarn's own warm handshake was dearer in every new run. Kafka's meets 3 ms only when warm and without the compilers.

| `trials/feed/LogWrites.java ./tarn 16000 3 1 1111 8000 2000` | Old | New |
|---|---|---|
| The writer's ms a write | 0.47, 0.44, 0.40 | 0.25, 0.19, 0.17 |
| Log nodes, ms an idle second | 743, 636, 586 | 302, 376, 365 |
| The same under load | 3,793, 1,597, 2,677 | 2,343, 2,641, 2,501 |
| The median save, ms | 195, 3,865, 118 | 100, 20, 19 |

With `1 1 65 200 75 7500`, a write took the old writer 1.34, 0.90 and 0.71 ms with 75 partitions, and 6.21, 6.05 and 7.71 with 7,500. The new one took 0.47 and 0.49 in one run.
In its other two the log refused the topic, since a limit of 20,000 open files allows 5,833 partitions. The next section therefore has 5,700.

## Overloads and many partitions

Old and `f1e4cb83e`. **The four scripts ran at once,** on 19, 5, 4 and 4 cores. **The host was busy:** the cores waited for it for 44, 171 and 121 s in the old runs, and 451, 156 and 103 s in the new, of about 155 s each.

### Two survivors at 82%

`trials/capacity/clients.sh pause kill` measures what the survivors sustain before each fault, and offers 82.5% of that.

| Run | Build | Fault | Reads a second | Failed | p99, ms | µs a get; as measured before | Stolen, % |
|--:|---|---|--:|--:|--:|--:|--:|
| 1 | Old | Pause | 13,699 | 0 | 2.9 | 131; 118 | 0.4 |
| | | Kill | 16,961 | 0 | 21.0 | 106; 97 | 0.1 |
| | New | Pause | 6,611 | 0 | 14.3 | 209; 182 | 16.9 |
| | | Kill | 9,817 | 0 | 9.3 | 150; 149 | 5.4 |
| 2 | Old | Pause | 11,317 | 0 | 36.6 | 170; 141 | 4.7 |
| | | Kill | 10,415 | 0 | 4.4 | 155; 148 | 2.9 |
| | New | Pause | 9,525 | 0 | 41.5 | 177; 150 | 16.6 |
| | | Kill | 8,444 | 0 | 3.9 | 177; 164 | 5.2 |
| 3 | Old | Pause | 15,775 | **31,440 of 158,086** | | 160; 105 | 13.7 |
| | | Kill | 11,520 | 0 | 4.2 | 152; 137 | 3.8 |
| | New | Pause | 18,685 | 0 | 45.8 | 107; 88 | 0.3 |
| | | Kill | 18,961 | **63,439 of 189,335** | | 149; 87 | 21.9 |

Each build failed reads once. Both times nothing was stolen while the capacity was measured, and much in the fault, so the load was above 82%. Only three of the twelve had under 0.5% stolen, so **these runs don't rank the builds.**
One of the three is the new build's pause with a p99 of 46 ms. A get cost more in every fault than in the measurement before it.

### The log at 80 MB/s

`trials/log-overload/run rate=30 run=20 squeeze rate=80 run=15 run=25`. Only the last line of each run was kept. In five runs that was the report of the last 5 s, which may overlap the shutdown, and not the summary.

| Run | Old | New |
|--:|---|---|
| 1 | 0.8 MB/s in the first 15 s, and 0.1 in the next 25, with 171,343 failed | **2.1 MB/s,** p50 12.5 s; 25,246 refused, 6,346 of unknown outcome; 98 copies out of step, and one node had lost its leads |
| 2 | 0.2 MB/s, p50 5.3 s; 31,561 of unknown outcome | 24.3 MB/s, p50 6.0 s; 18,625 refused, none unknown |
| 3 | 5.4 MB/s, p50 4.5 s; 50,216 of unknown outcome, 18 unavailable | 18.6 MB/s, p50 6.1 s; 20,753 refused, none unknown |

The new build's bad run is the one in which the host took most.

### A cold crowd

| `trials/crowd/cold_crowd.py` | Old | New |
|---|---|---|
| Clients of 500 that had a read answered | 34, 26, 33 | 223, 165, 186 |
| The crowd's reads that failed | 83%, 90%, 96% | 79%, 85%, 82% |
| The resident's reads that failed, of about 20,100 | 6%, 9%, 86% | **57%, 61%, 55%** |
| Those of about 1,500 that failed before the crowd came | 0, 87, 7 | 0, 0, 0 |
| The servers' CPU, s | 15.0, 14.3, 15.3 | 17.7, 18.1, 15.7 |

Six times as many clients get in, but **the resident fared far worse in two runs of three.** Both figures are worse than those of [cold-crowd.md](cold-crowd.md). The cause wasn't looked for.

### A writer with many partitions

`trials/feed/LogWrites.java ./tarn 16000 1 1 65 200 75 5700`. Each cell has 75 partitions, and then 5,700.

| | Old | New |
|---|---|---|
| The writer's ms a write | 0.70, 0.82, 1.10; 8.24, 7.19, 8.21 | 1.01, 0.93, 1.18; 0.84, 0.71, 0.73 |
| The log node's ms an idle second | 59, 67, 80; 110, 100, 135 | 81, 83, 80; 135, 140, 140 |
| The same under load | 140, 165, 208; 256, 190, 218 | 194, 168, 203; 360, 230, 241 |
| Saves' p99, ms | 9, 9, 11; 23, 22, 19 | 12, 9, 10; 190, 12, 11 |

The writer's cost no longer grows with the partitions. The 75 run first, so their code is colder. A lone log node without readers is no cheaper, and perhaps dearer.

## An idle cluster of 3 × 200

`trials/feed/idle.py 200 2400` on all cores, with TLS. **There was one run of each,** since each reached its limit of 330 s.

| | Old | `88c5e610d` |
|---|--:|--:|
| The cluster was up, s | 90 | 78 |
| The dataset was created | 142 | 120 |
| The push of 48,000 rows had ended | Not by 330 | 251 |
| Cores when idle, without compilers | No figure | **11.7** |

**The target of 5 is missed.** The figure covers 10 s, after 8 s of writes and 12 s of rest. All 240 checked writes were right, and the limit ended only the clean-up.

| Role | Cores | Its dearest threads |
|---|--:|---|
| Log nodes | 5.93 | Kafka's data plane 2.24, `tarn-listener` 1.47 |
| Servers | 5.17 | `tarn-server` 3.24, the log's readers 1.02 |
| Controllers | 0.64 | `tarn-listener` 0.30, `tarn-controller` 0.24 |

The earlier figure of 15 cores had 800 partitions and another machine.
