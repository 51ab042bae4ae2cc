# Verdicts on the faults that release 0.4.0 admitted

A row is named by its ids, or by its first words. Rows that the two lists share stand once. The verdicts are by models, mostly those that made the fixes. Each id's entry in `bugs/` has the details.
A row that is open has a test only where one is named.

| Row | Verdict | Evidence |
|---|---|---|
| S70, O7: one confirmation | Fixed, but for a bare `--confirm` | `ChecksIT` |
| S73, and a late `--as-of` | Fixed where the input has a time | `ChecksIT`, `OvertakenInputIT`; S610 has the argument for the rest |
| S68 | Fixed | `MisreadMessagesTest` |
| W115 | Fixed by a stop | `LateTombstonesIT` |
| W114, W153 | Fixed for messages with keys. The late broker was not looked at | `GrownTopicsIT`, `BacklogTest` |
| S391 | Fixed | `MarksTest` |
| S66 | Changed, without a test | The export also takes the replicas' last time |
| H521, W554, W410 | Fixed | `LostErasuresTest`, `InheritedErasuresIT` |
| W552 | Fixed in 0.4.0. Its run was not repeated | |
| "An erasure reads as purged" | Fixed, but for paused embedded readers | `PurgesTest`, `ErasureModelIT` |
| S2 | Fixed | `CheckpointsTest` |
| W551, W553, W520 | Fixed, but for W1011 and backups of earlier releases | `OriginsTest`, `BackupIdsIT` |
| "The runbook's export and rewrite after a loss" | Fixed for a backup, and Spark stops. The rewrite from Avro is unchanged | `OriginsTest`, `BatchNotesTest` |
| "After a restore, backups.md says that Spark" | Fixed | `SparkStreamIT` |
| W152, S47 | Fixed for files, and for pipes with ids | `UnnamedInputsIT` |
| W112 | Fixed by a refusal | `CutTest` |
| W8 | Fixed, down to the error of reading clocks | `OutagesIT`, `ClockErrorsTest` |
| W111, S69 | Fixed | `AwkwardTextTest` |
| W113, and a repeated rollback | Fixed | `LateChangesTest`, `RepeatedCallsIT` |
| O18: late writes | Open in part, as S617, S930 and S1140 | Expected failures |
| O18: Redis counts, and pools | Fixed at one gateway; open as W657 | `RedisCountsTest`, `RedisSessionsTest` |
| W30, W54, H65 | Fixed, but for an aborted first canary over writes | `PushSchemasTest`, `CanaryColumnsTest` |
| W117, W34, H19, H31 | Fixed | W673, W34, H681 and H691 name their tests |
| W56, S46, H423, W411, W154, and other rows on programs from before 0.4.0 | Ended, as those are refused | `TransportTest`, `StrangersIT` |
| H88, S71 | Fixed | `AdminTest`, `WayBackTest` |
| "The oracle never lets a loss meet a checkpoint", and "Restores, losses, growth" | Fixed as far as the oracle draws them. It judges no answer between a loss and its acceptance | `LifecycleSchedulesTest` |
| "Four expected failures were dropped" | O5 and O7 are back, and W56 has ended. W78's entry argues that its rows are right | `LostRecordsTest`, `UnfinishedFolderTest` |
| S16 | Did not occur | `TopicFeedTest` |
| O5, O7 | No fix is possible | Expected failures |
| W7, W12, S13's two regions | No fix is possible | Nothing that is left has the data, or the time |
| O9: an older gateway's certificate | Its entry argues that no fix is possible | A rotation withdraws it |
| O9: a gateway's rights; O18: `ReadCache` | Unchanged, as designed | |
| H13, H77, H155, H461, H482, H42, H32, O18's silent region | Open | Expected failures |
| S55, W108, W15, W22, W93, O8, S72, H102, O9's pushes, O11, O16's shares | Open. They were read, and no fix was tried | |
| S67 | Open until Kafka 4.4.1 exists | `DamageIT` |
| H111 | Fixed for a frozen gateway. H105 was not looked at | H693 names the test |
| W107, W61, W101, W53, W90, W120, O4, H78, S43, H12, O6 | Not looked at | |
| All other rows, which are of outages, refusals, speed and changed tests | Not looked at | |
