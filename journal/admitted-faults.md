# Verdicts on the faults that release 0.4.0 admitted

A row is named by its ids, or by its first words. Rows that the two lists share stand once. The verdicts are by models, mostly those that made the fixes. Each id's entry in `bugs/` has the details.
A row that is open has a test only where one is named.

| Row | Verdict | Evidence |
|---|---|---|
| S70, O7: one confirmation | Fixed, but for a bare `--confirm` | `ChecksIT` |
| S73, and a late `--as-of` | Fixed where the input has a time | `ChecksIT`, `OvertakenInputIT`; S610 has the argument for the rest |
| S68 | Fixed | `MisreadMessagesTest` |
| W115 | Fixed by a stop | `LateTombstonesIT` |
| W114, W153 | Fixed (W647). The late broker was not looked at | `GrownTopicsIT`, `BacklogTest` |
| S391 | Fixed | `MarksTest` |
| S66 | Changed, without a test | The export also takes the replicas' last time |
| H521, W554, W410 | Fixed | `LostErasuresTest`, `InheritedErasuresIT` |
| W552 | Fixed in 0.4.0. Its run was not repeated | |
| "An erasure reads as purged" | Fixed, but for paused embedded readers | `PurgesTest`, `ErasureModelIT` |
| S2 | Fixed | `CheckpointsTest` |
| W551, W553, W520 | Fixed, but for backups of earlier releases | `OriginsTest`, `BackupIdsIT` |
| "The runbook's export and rewrite after a loss" | Fixed for a backup, and Spark stops. The rewrite from Avro is unchanged | `OriginsTest`, `BatchNotesTest` |
| "After a restore, backups.md says that Spark" | Fixed | `SparkStreamIT` |
| W152, S47 | Fixed for files, and for pipes with ids | `UnnamedInputsIT` |
| W112 | Fixed by a refusal | `CutTest` |
| W8 | Fixed, down to the error of reading clocks | `OutagesIT`, `ClockErrorsTest` |
| W111, S69 | Fixed | `AwkwardTextTest` |
| W113, and a repeated rollback | Fixed | `LateChangesTest`, `RepeatedCallsIT` |
| O18: late writes | Open in part, as S615, S617 and S930 | Expected failures |
| O18: Redis counts, and pools | Fixed, but for H1386 | `RedisCountsTest`, `RedisSessionsTest` |
| W30, W54, H65 | Fixed | `PushSchemasTest`, `CanaryColumnsTest` |
| W117, W34, H19, H31 | Fixed | W673, W34, H681 and H691 name their tests |
| W56, S46, H423, W411, W154, and other rows on programs from before 0.4.0 | Ended, as those are refused | `TransportTest`, `StrangersIT` |
| H88, S71 | Fixed | `AdminTest`, `WayBackTest` |
| "The oracle never lets a loss meet a checkpoint", and "Restores, losses, growth" | Fixed as far as the oracle draws them. It judges no answer between a loss and its acceptance | `LifecycleSchedulesTest` |
| "Four expected failures were dropped" | O5 and O7 are back, and W56 has ended. W78's entry argues that its rows are right | `LostRecordsTest`, `UnfinishedFolderTest` |
| S16 | Did not occur | `TopicFeedTest` |
| O5 | Open. An attempt failed three other tests | `LostRecordsTest`; `trials/wait-for-all-peers.patch` |
| O7 | Open as W662. The input alone can't tell, and demanding a count was not tried | Expected failures |
| W7, W12, S13's two regions | No fix is possible | Nothing that is left has the data, or the time |
| O4, H78 | Fixed for a node that goes on too soon. No fix is possible while every witness is down | `LateWitnessIT` |
| S43 | Fixed for a missing note. No fix is possible if the servers are rolled back too | `LostNoteTest` |
| H12 | The command names the silent servers. The change can't be recovered | `WitnessIT` |
| W90, W120 | Fixed, but for two cases on an existing Kafka. The fix for upgrades from 0.3.0 has no test | `LostClockIT`; `LogClockTest`, with expected failures |
| W15, W22, W93 | Fixed | `AdminAnswersTest`, `AnotherLogTest`, `ListenerOfLargeRowTest` |
| W61 | Fixed by a stop | `AwkwardRestoresIT` |
| S55, W108 | Fixed. One confirmation covers all bad runs that the topic has by then | `BatchNotesTest`, `StayingConfirmationsIT` |
| W101, W107, O6 | Fixed | `RestoredRowsTest`, `RemadeDatasetsIT`, `UnmeasuredOutageIT` |
| W53, W21, W9, W10 | No fix is possible for the checkpoints. The schemas are unchanged | W9 has the argument |
| S72, H102 | Fixed for checkpoints of format 5 | `OriginsTest` |
| S67 | Open until Kafka 4.4.1 exists | `DamageIT` |
| H111, H105 | Fixed | H693 names one test; `ShortagesTest` |
| O9: pushes | A push that fills the log spares far smaller ones. Pushes still have no rate | `BoundsTest` |
| O11, O16: shares | Schema checks are shared by dataset. A gateway still has no shares, and no test shows that | `SchemaChecksTest` |
| O9: an older gateway's certificate; "A leaked node key" | Open. A rotation withdraws both | An expected failure in `OldGatewayTest`, for the first |
| O9: a gateway's rights; O18: `ReadCache` | Unchanged, as designed | |
| O16, H84, H15 | Fixed for wide rows. An unknown exception still halts, by design | `GrownRowsTest` |
| H11, H330 | Fixed for a slow fold. The crawl on full cores is speed | `SlowFoldTest` |
| H4, H108, H104, H42, H482, H32 | Fixed | `SparkWriteIT`, `LogNodeNamesTest`, `GuardedQuorumTest`, `BackupIT`, `LateLogTest`, `OutagesIT` |
| O18: a silent region | Fixed for reads that have 100 ms and two round trips abroad (H690) | `ManyClientsTest`, `OutagesIT` |
| O18: all of a region's servers restart | Did not occur with three regions at a light load. It does where no other region can take the load | H1152 |
| H426, H460 | Fixed in part | Expected failures |
| H13, H77, H155, H461, H481, H71 | Open. No fix was tried | Expected failures |
| H103 | Fixed. Its restart after 15 s has no test | `DamagedTailIT` |
| "A backup of a grown dataset" | Open as H1275 | An expected failure |
| "Fresh was excused again" | Open as H1240 for the unknown schema | An expected failure |
| H62; W56's unfinished acceptance | Did not occur | `AwkwardRestoresIT`, `LostRecordsCommandsTest` |
| H490, H230 | Open. Neither occurred in smaller runs on free cores | `HeavyBugsIT`, which CI skips |
| Reads that fail 2 to 5 s after an overload | Did not occur in two full runs with the old generator | `ManyClientsTest` |
| H8; "A saved write can stay unreadable" | No fix is possible | The limit is the system's, and the last copy can't know what was saved |
| H450, H555 | Open | `HeavyBugsIT`, in cases that nobody has run |
| H550 | Open. One cause is fixed, but it recurred | `SharedConnectionTest`, `HeavyBugsIT` |
| "A dense server failed 2,819 requests" (H1400), O14 | Open. Both recurred | `HeavyBugsIT` |
| "A rollout on full cores", "A gateway closed a benchmark's connection" | Open without a test. They were not run again | |
| H52, "If 30% of a region's servers fail" (H1401) | Open. Their cures were not tried | Expected failures |
| O8, H69, S50, "With one voter a region" | Unchanged and without a test, since each cure is a new feature | |
| H49, H112, H240, H332, O11's p99, and the other rows on speed | They wait for work on speed | |
| `overload`'s generator; CI's `overload` and `hot-prefix`; `CoreWaitTest` | The generator is back, and CI runs the full forms. Their demands on speed are open as H1150 | `FullOverloadIT` |
| `rebuild-storm` | It has its demand on saves back. Only `HeavyBugsIT` runs it, and nobody has | [Changed tests](changed-fault-tests.md) |
| Tests that fail beside other load | For `hot-prefix`, the servers got 30 to 49% of their core in a failing run, and 80 to 90% in passing ones. The others were not examined | H1150 |
| Followers that stay with a stale leader | Scripted cases exist. The fault was not planted again | `FeedTest`, `OverloadedLogTest` |
| "The independent check failed twice" | It was repeated for 0.5.0 | [The last check](last-check-0.5.0.md) |
| "The reader's own restored checks" | CI runs those four classes. They have had no second reader | |
