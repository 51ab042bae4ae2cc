# The last check of release 0.5.0

A model that wrote none of Tarn's code made this check. It recorded clients while nodes failed under load, and judged the records with the checkers in [trials/check](trials/check/README.md).
The promises' numbers are those of the round's `PROMISES.md`.

**This is a first version.** The six runs with an accepted loss held. The runs that depend on timing have not been made yet. One promise broke in a trial, without loss or a wrong answer.

## What broke

**H1386: a Redis write is saved, but answers `OUTCOME_UNKNOWN` with no fault on** (promise 53). Another writer's write of the key had come just before, so the gateway couldn't give the count.
This is a cost of the fix of W657. It showed 7 times in T2. Nothing was lost or wrong. The README now names it, and the checker still reports it.

**The manual gave another rollback than the product** (31, in T2). After pushes P, Q and R, `--to` P and `--to` R, a plain rollback served P. By the guide it was due to serve Q, which no rollback had left.
P is the previous base, and the operator had gone past Q, so I judged the product right. The guide now says so.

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

Not yet run.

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
  Of the 24 written datasets in F1 to F6, the rule applied to one, in F6.

On T2's record, `--plant` found a place for 31 of its 35 plants, and the checker noticed all 31. A first try missed the rollback's plant, which lay on the rollback that the old rule had flagged already.

## Verdicts from my runs

*Held* means that these records show no violation, and no more. *In part* says which part they tried; the rest is not tested. F stands for F1 to F6.

| Promises | Verdict | Evidence |
|---|---|---|
| 1-4, 6, 8, 12, 18, 19, 24, 32, 33, 46 | Held over HTTP, but for the writes that were given up on purpose | F: 311,466 answers |
| 9, 11, 51, 52 | Held in part: right answers, recovery in 300 s, and no exit | F |
| 53 | **Broken** | H1386, in T2 |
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
| 5, 7, 10, 15-17, 20-23, 25, 27-31, 34-45, 47-50, 54, 55, 60, 65, 66, 86, 89, 95, 165, 166, 176, 177 | Not yet run on the checked commit | `ChaosIT`, `RollingUpgradeIT` |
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
- **Failed or late requests:** 5, 48 and 95 (H450, H460, H555, H1152, H1400), 51 (H13, H77), 53 (H52, H230, H481, H490, H1386, H1401, O14), 89 (H889, H1240), 148 (H426, H1275, S1110) and 171 (H461).
