# The last check of release 0.5.0

A model that wrote none of Tarn's code made this check. It recorded clients while nodes failed under load, and judged the records with the checkers in [lab/check](../lab/check/README.md).
The promises' numbers are those of the round's `PROMISES.md`.

**The check failed on promises that depend on timing: 7, 10, 48 and 53.** No run on the checked commit lost a saved write or gave a wrong answer, but for the writes that were given up on purpose.
The commit is **448a5904**. Up to 2d473d21, the only later change of product code is in the Python client, which these runs don't use.

## What broke

**H1386: a Redis write is saved, but answers `OUTCOME_UNKNOWN` with no fault on** (promise 53). Another writer's write of the key had come just before, so the gateway couldn't give the count.
This is a cost of the fix of W657. It showed 101 times in R1 to R4, and 7 times in T2. Nothing was lost or wrong. The README now names it, and the checker still reports it.

**The manual gave another rollback than the product** (31, in T2). After pushes P, Q and R, `--to` P and `--to` R, a plain rollback served P. By the guide it was due to serve Q, which no rollback had left.
P is the previous base, and the operator had gone past Q, so I judged the product right. The guide now says so.

**H1420: Fresh broke while a drained region was rebuilt** (7 and 10, in R2). For 25 s, 231 values that were read in a healthy region lacked writes that had been saved over 10 s before.
The lags that I saw reached 16 s, and were reported truly. One of that region's servers may have been drained too, since the fault drains one at random. The last round's run of this seed didn't show it, and I didn't find the cause. A shorter drain at half the rate, on another seed, stayed fresh (R5). That doesn't clear R2.

**H550 is not fixed** (53, in R3). With no fault on, 8 write calls were refused as `OVERLOADED` after waiting 10 s for earlier writes to their keys. They were sent about 6 s into the traffic, and none was applied. It didn't recur in R1, on the seed that first showed it.

**Seven reads ended over a second past their deadlines** (48: one in R2, and six in R3). They took 1.2 to 2.6 s, in the first 7 s of the traffic and with no fault on. H555's own case, as a region comes back, didn't recur.

The cores of R1 to R3 were 87 to 100% busy whenever they were sampled, so starvation may explain the last three. That is not shown.

## The runs

Each run had three regions on one machine of 32 cores, and was made once. `TINY=1` gives a region one server and one controller, in place of four and two.

### Right answers through an accepted loss

These ran on **448a5904**, three at a time on 12 cores that CI also used, with the class archive. Each is `features.py calm --loss --heal 300` with these options, and ended with scans before and after all servers were wiped.

| Run | Options | Faults that happened, beside the loss | Answers | Result |
|---|---|---|--:|---|
| F1 | `--seed 77101 --minutes .8 --rate .25 --restore-last --faults kill_server,old_server,kill_log` | A server's old disk; a log node killed | 66,433 | Held |
| F3 | `TINY=1`, `--seed 77103 --minutes .6 --rate .2 --restore-last --shake during,after` | Servers and controllers killed in the acceptance | 42,398 | Held |
| F5 | `TINY=1`, `--seed 77105 --minutes .6 --rate .2 --restore-last --faults kill_region,pause_leader` | A region killed; a server paused | 56,897 | Held |
| F2 | `TINY=1`, `--seed 77102 --minutes .6 --rate .2 --faults empty_log,old_log` | A log node's empty disk, and an old one | 52,752 | Held |
| F4 | `TINY=1`, `--seed 77104 --minutes .6 --rate .2 --shake before` | Servers and controllers killed before the acceptance | 40,146 | Held |
| F6 | `TINY=1`, `--seed 77106 --minutes .8 --rate .25 --faults destroy_region,cut_region` | A region cut off, and one destroyed | 52,840 | Held |

Together they had 284,644 saved writes, 342,700 messages of feeds, and 2,553,668 values that were read after the loss. W551 to W554, which failed [the last round's check](independent-check.md), didn't show.

### On cores of their own

These ran on **448a5904** too, with the class archive, two at a time on 8 cores each. Other jobs filled the machine's other half, and shared its disk. R1 and R2 repeat the seeds that failed in the last round.

| Run | Command | Faults that happened | Saved writes | Values | Broken |
|---|---|---|--:|--:|---|
| R1 | `run disks --seed 55103 --minutes 3.5` | Old and empty disks of servers and controllers; a change of the replica count | 1,149,434 | 4,710,676 | H1386, 24 times |
| R2 | `run regions --seed 55104 --minutes 7 --rest 5` | A region frozen, cut off, cut one way, drained and rebuilt, and down beside two servers; a cut link | 1,796,367 | 6,634,011 | Fresh; a late read; H1386, 50 times |
| R3 | `run nodes --seed 77122 --minutes 3.5 --rate .5 --rest 12 --callers impatient,pooled,closing` | Restarts in turn; a log node and a region's controllers killed; a server paused | 393,065 | 2,756,093 | H550; six late reads; H1386, 9 times |
| R4 | `run rolling --seed 77123 --minutes .8 --rate .5 --callers pooled,closing --no-wipe --rest 15` | A region's gateway, log node and servers restarted in turn | 204,994 | 1,618,717 | H1386, 18 times |
| R5 | `run regions --seed 77124 --minutes .3 --rate .5 --rest 5 --faults drain --no-wipe` | A region drained and rebuilt. It was added after R2 failed | 139,666 | 1,380,123 | H1386, once |
| U | `features.py upgrade --seed 77121 --minutes .3 --rate .3 --crashes server:restart_all` | 24 nodes upgraded from 0.4.0 beside a running `ingest`. All were killed with some servers upgraded, and again afterward | 88,964 | 73,449 answers | None |

R1 to R3 ended with the loss of all but the log. They were too short for the rest of their profiles' faults, so R1 has no damage, and no fault of a log node's disk. R4 and R5 had too few faults for a verdict on 51 and 52.
Two of R4's reads were still open when the recorders stopped. The checker didn't find them late, and I didn't trace them.

### Trials of the scripts

These ran on **878c5960**, on six full cores.

| Run | Command | Result |
|---|---|---|
| T1 | `features.py calm --seed 77001 --minutes .8 --rate .3 --loss --restore-last` | **34,563 values were flagged.** I blame the checker; see below |
| T2 | `TINY=1 run calm --seed 77002 --minutes 4 --rate .1 --datasets plain,merge --plant` | **H1386 and the rollback above.** 57,035 saved writes and 640,797 values were right |
| T3 | `TINY=1 features.py upgrade --seed 77003 --minutes .3 --rate .2 --crashes server:restart_all` | Held, in 40,709 answers. `ingest` ran across the upgrade from 0.4.0 |

## The checkers, and what I changed in them

Both changes followed a failure. Another helper has [reviewed them](changed-fault-tests.md).

- **Rollbacks.** The old rule took going forward with `--to` to reject the older push, and let a push stand that `--to` had gone back past. The new rule also allows exactly one base, and has a plant.
- **A checkpoint that outlasts a loss. This rule is looser than it was.** It may keep lost writes, which the old rule allowed up to its as-of time. But its rows are read later than that (`Push.rows_ends`).
  In T1, two datasets kept writes from 10 s past that time. With the bound lifted, all their values fitted, and in the one that could be traced, the kept writes ended at one moment for all keys.
  The bound is now the time at which the checkpoint was first seen served. I found the cause by reading the code, and didn't see T1's `rows_ends`.
  Of the 24 written datasets in F1 to F6, the rule applied to one, in F6. F6 holds without it too.

On T2's record, `--plant` found a place for 31 of its 35 plants, and the checker noticed all 31. A first try missed the rollback's plant, which lay on the rollback that the old rule had flagged already.
On F4's record, `judge.py --plant` noticed all nine.

## Verdicts from my runs

*Held* means that these records show no violation, and no more. *In part* says which part they tried; the rest is not tested. R stands for R1 to R4, and F for F1 to F6. The stale reads of R2 used caches, projections and other features, whose own promises held.

| Promises | Verdict | Evidence |
|---|---|---|
| 1 | Held | R: 3,543,860 saved writes found in the log. F: final scans |
| 2, 12, 19 | Held | R: 15,719,497 values, and 742,738 reads of a pushed version. F |
| 3, 24 | Held | R: 3,265,364 values in sessions, and 196,943 through a Redis pool. F |
| 4, 32 | Held | R: 129,979 batch-gets near a swap, and 198 versions. F |
| 5, 49 | Held | R: 753,421 reads during faults, and 784 of new clients. Reads with short timeouts aren't judged |
| 6 | Held | R: 1,385,862 answers. F |
| 7, 10 | **Broken** | R2: 231 stale values in a drain. R had 440,933 steady reads |
| 8 | Held | R: 14,539 scans and verified replicas. F |
| 9, 35 | Held, but H1386 showed 26 times in a region's faults | R2: 289,050 reads, and 9 pushes. F5, F6 |
| 11 | Held | R3: 23,896 reads. F5 |
| 15, 16, 17, 25 | Held; `tarn write`'s part of 25 not tested | R: 12,224 refused writes, 86,041 of unknown outcome, and 37,768 in sequences |
| 18 | Held, with right clocks | R: 2,926,865 values that a repeat would have changed. F |
| 20, 21 | Held | R: 1,099,444 and 6,679 values that the rules decided |
| 22, 23, 27 | Held, with right clocks | R: 1,360,830 expired values, and 120 cuts |
| 28, 29, 30, 34 | Held | R: 39 pushes given up; 847 reads of a held push, 37,646 beside a canary, and 284,578 after a swap |
| 31 | Held, by the guide as it was corrected after T2 | R: 41 commands, and 399,321 reads |
| 33, 36 | Held; trimming too little not tested | R: 627,755 reads of a checkpoint, and 198 trimmed partitions. F |
| 37-41 | Held; restarts of embedded readers were not counted | R: 409,444 keys named twice, 1,698,494 confirmed and 131,127 cached; 76,176 embedded reads; 42 listeners' copies |
| 44-47, 60 | Held; no refused schema was tried | R: 105,652 large replies, 126,036 projections, 275,065 reads of HTTP and Redis, 72 exports, and 1,179,545 reads after a new schema |
| 48 | **Broken** | R2, R3: 7 of R's 1,834,294 calls |
| 50, 89 | Held in part: one region's controllers were down, and never all | R3: 18,624 reads |
| 51, 52 | Held | R: 19 faults. The slowest recovery took 111 s. F |
| 53 | **Broken** | R: H550 in 8 calls, and H1386 in 101, of 2,143,274 writes |
| 65, 66, 86, 95 | Held in part: reads with the default timeout were served in a drain, a pause, a cut link and a rolling restart, but at the gateway that restarted | R2 to R4. 148 reads with short timeouts or of held pushes failed in R4. No wrong clock, slow disk or slow region |
| 165, 166 | Held | R: 81,253 writes of unknown outcome, 4,731 whose caller hung up, and 4,985 of closed sequences |
| 176, 177 | Held, from 0.4.0, with HTTP, commands and feeds. Java clients of 0.4.0 not tested | U: 73,449 answers. Two old restores were refused by name |
| 98, 99 | Held; `explain` not tested | F: 34 patches, and 448,799 values of patched keys |
| 101, 161 | Held in part: with one label, and a pin of some checkpoint ages | F: 5 pushes at a pinned cut beneath newer patches |
| 102, 108 | Held in part: activations, and rollbacks by name | F: 18 activations of a group and 7 rollbacks |
| 106, 107, 111, 112 | Held, over HTTP | F: 56,786 reads of a whole group, with labelled writes |
| 114, 116, 118, 125 | Held in part: gets over HTTP, and no loss of an erasure that wasn't repeated | F: 74 erasures, and 30,228 values of erased keys |
| 121, 141, 142 | Held, for two doublings | F: 48 doublings under traffic, with their rewrites |
| 128, 129, 134 | Held for `ingest` and `write --feed`; Spark not tested | F: sums against the source, with feeds killed or frozen 134 times |
| 130 | Held in part: reruns, but not its refusals | F: 40 commands, each a rerun |
| 145, 146, 147, 148 | Held in part: sums and sets, restored in place | F: 33 restores, and 1,088,679 values over a backup |
| 158 | Held in part: no run made two versions | F: 89 pushes with `--id` |
| 183 | Held in part: later writes count. No old cut was pushed | F: 36 acceptances |
| 83, 182, 184 | Held in part: writes were refused until the loss was accepted, and then went on | F: 6 losses, each with `log override --confirm` |

## Not tested by my runs

The project has tests near most of these. I matched them by their names, and neither ran nor read them, so they are pointers and no verdict. CI runs them. I ran no bug's script either.

| Promises | Subject | The project's tests |
|---|---|---|
| 42, 43, 54, 55 | Shortened tokens, placement by prefix, TLS and damaged files | `LargeTokenTest`, `PlacedDatasetIT`, `SecurityIT`, `DamageIT` |
| 13, 211, 212 | Speed and size | None judges the brief's scale |
| 14, 56, 57, 67, 76, 84, 186, 187 | The design, power loss, identity, and the log's guards | `ArchitectureTest`, `SyncIT`, `IdentityTest`, `NewerFormatTest`, `SavingIT`, `WitnessIT`, `FullDiskIT` |
| 58, 96, 97, 124, 198-201 | Rights and security | `RightsTableIT`, `SecurityIT`, `SecurityChangesIT` |
| 59, 77, 78, 156, 157, 159, 160, 162-164 | Checks and inputs of pushes | `ChecksIT`, `CutIT`, `S3InputIT`, `WholeInputTest`, `KeptVersionsTest`, `CompressionIT` |
| 61, 91, 92, 167-169, 171-175 | Overload, quotas, full disks and routing | `OverloadIT`, `ChaosIT`, `QuotasTest`, `FullDiskIT`, `WriteOverloadTest` |
| 62, 80, 81, 103, 119, 120, 143, 144 | Trims, merges of patches, purges, and what `verify` and `explain` find | `StreamBoundsIT`, `CheckpointIT`, `ExplainIT`, `ErasureModelIT`, `GrowthIT` |
| 63 | Withdrawn | |
| 64, 205-210 | Monitoring, commands and deployment | `MonitoringIT`, `ManualIT`, `ExamplesIT`, `KubernetesIT` |
| 68-70, 73-75, 93, 94, 190-194, 196, 197, 202-204 | Details and limits of clients, gateways and servers | `HttpIT`, `RedisClientsIT`, `RepeatedCallsIT`, `SchemasIT`, `LargeRowsTest`, `LimitsTest`, `EmbeddedIT`, `ReaderJarIT` |
| 71, 72, 195 | Python and Feast | `PythonIT` |
| 26, 79, 138 | Spark. The part of 26 about `ingest` held, under 128 | `SparkWriteIT`, `SparkStreamIT` |
| 82, 85, 87, 88, 90, 170, 185, 188 | The runbook, members, placement and voters | `LostLogRecoveryIT`, `OldDiskIT`, `MembershipIT`, `RegionChangeIT`, `VotersIT` |
| 100, 104, 105, 109, 110, 113 | Refusals and exports of patches and groups | `PatchesAndGroupsIT`, `GroupRulesTest` |
| 115, 117, 122, 123 | Erasure by prefix, and ledgers | `ErasureIT`, `InheritedErasuresIT` |
| 126, 127, 131-133, 135-137, 139, 140 | Feeds' inputs, replays and stops | `IngestIT`, `IngestRulesIT`, `GrownTopicsIT`, `WriteRerunIT` |
| 149-155 | Other kinds of restore and export | `RestoreIT`, `BackupIT`, `AwkwardRestoresIT`, `ExportsIT` |
| 178-181 | Older releases | `StoredReleasesIT`, `OldProgramsTest` |
| 189 | An existing Kafka | `ExistingKafkaIT` |

## Promises that open bugs break

My runs don't aim at the [README's known issues](../README.md#known-issues), and *held* above doesn't outweigh them. As I read that list, they break at least these, or fall in their stated gaps:

- **Lost data:** 1 (O5, S610), 100 (S885), 127 (S612), 146 (S1360), and 165 and 166 (S615, S617, S930).
- **Wrong answers:** 4 and 194 (W675), 18 (W90), 27 (W664), 59 (W662), 114 (S1273) and 130 (W665).
- **Failed or late requests:** 5, 48 and 95 (H450, H460, H555, H1152, H1400), 7 and 10 (H1420), 51 (H13, H77), 53 (H52, H230, H481, H490, H550, H1386, H1401, O14), 89 (H889, H1240), 148 (H426, H1275, S1110) and 171 (H461).
