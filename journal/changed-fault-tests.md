# Are the changed fault tests as strict?

A model that wrote none of the changes read each removed or changed line between 0.2.0 (`25da43d9`) and `51db8f6c`. It ran no cluster.

## Tests

| File | Verdict | Why |
|---|---|---|
| `ChaosIT` | Stricter | A scenario that is slow or incomplete now fails CI. Seed and forms are the same |
| `Scenarios` | Stricter | One more, at the end |
| `OldDiskIT` | As strict | Stock brokers must still lose records under the same faults: as a known bug, a pass or any other failure fails the run |
| `RefusalIT`, `DamageIT` | As strict | The last leader must first wait, and is then overridden. What is demanded after that is the same |
| log-faults' `LogCluster`, `BrokerMain` | As strict | The defaults and waits are the same. Guarded nodes see a made-up free space, and no earlier case there filled a disk |
| `LargeRows`, `SimController`, the simulation's `LogCluster` | As strict | New signatures. Schemas are still checked on the loop, and `truncate` is in no random schedule |
| `Rows` | As strict | Format 3 exists now, so the malformed record has the next one |
| `Truth` | As strict | It is still exact, and now allows no expiry by a record without a limit |
| `SimApplication` | Stricter | A listener must match under a time to live too, and the reader's lag is bounded |
| `KubernetesIT` | Stricter | The gateway starts with only gateways' keys |
| `SparkWriteIT` | Was weaker; restored | It stripped any white space from an export's lines, and now only the export's mark |
| The poms of `log-faults`, `simulation` and `verify` | As strict | Only the version differs. The root's and `cli`'s run more classes side by side |
| `.ci/run` | Stricter | Pinned tools, and a second release to upgrade from |
| `LostLogIT` | Weaker in one point | A move to one copy is refused now. `KafkaLogIT` has the repair of such a partition, but makes the controller's calls itself |
| `LostLogRecoveryIT` | As strict | It follows the runbook, which now takes a `.backup`. `BackupIT` has Avro |

## Scripts that stand in for testers' own

Where a fix rightly refuses a script's step, a changed copy was run. These verdicts are of the copies as they were last tightened. Only those of
H13, S22 and W38 had been run in that form, and none on 0.2.0, so none has been seen to show its bug.

| Bug | Verdict | Why |
|---|---|---|
| S8, S13 | As strict | The original's step is tried first, and must be refused with its cause. S8's also demands that the node ends, and compares values |
| S15, both | Stricter | Avro must restore whole or name what it lacks, and the backup must then restore |
| S16, W21, W38 | As strict | Only the refusal with the fix's own text is taken, and never in the control run |
| S22 | Stricter | It proves that a record got the wrong time |
| W8 | As strict | The refusal hides the put, which a second dataset checks |
| H42 | As strict | It takes the last version in place of the retired one, as the manual says, and compares every row |
| S14 | Weaker | The writer is refused, so no export folds later writes. `RestoredRowsTest` and `LaterWritesTest` cover that, as unit tests |
| H13 | No replacement | It demands the wait that the original calls the bug. H13 stays open, with an expected failure in `WitnessIT` |

`StreamBoundsTest.aPowerLossAfterCompactionLeavesACompleteStore` ([H96](bugs/H96-test-loses-synced-bytes.md)) was checked by a model that didn't write the change. It is as strict: it
still cuts every byte that was never synced.

These too were checked, by reading, by a model that didn't write the change.

| Test | Verdict | Why |
|---|---|---|
| The gateway's `LimitsTest`, of a stalled upload | As strict | The prompt client stays open. It must still get `+OK`, and the stalled one be evicted |
| `ServerDiskIT` | As strict | East's gauge must still be 1, and is awaited, as two other regions are enough for the refusal |
| `IngestPositionIT`, of a restored dataset | Stricter | Its first push is held, and a feed must be refused then too. All earlier assertions stay |
| `LateChangesTest`, S58's former expected failure | Another case, and stricter in it | A minute now passes, as in the bug, and the answer must be 409. Before, no time passed. A wait under 3 s counts as no freeze, and has an expected failure of its own |

## Release 0.4.0

A model that wrote none of the changes went through each removed or changed line of the tests, checkers, fixtures and test scripts between 0.3.0 (`d6214121`)
and `f02d74a2`. "Read" means that it judged from the diff and the code around it. "Run" means that it also ran the test as it now stands. The restored checks
are its own work, and nobody else has looked at them.

### Weaker, and restored

| Test | What was lost | Judged by |
|---|---|---|
| `Simulation` | With a time to live and skewed clocks, the new wait for late expiry came before the settled reads. They then saw only expired keys, so they could miss no write, and recovery had that much longer. Now it settles as before, waits, and reads again | Run |
| `IngestIT`, `MergingFeedsIT` | They kill `ingest` in mid-write, and had moved to one region. A log with one copy leaves fewer writes in flight. They are back on three | Read. Not run |
| `StuckClientsTest`, of an admin | To end a race, its call came after the brokers' stop, so no call had to outlive them. Now the brokers leave it unanswered | Run |
| `RollingUpgradeIT` | It no longer waited for the old release to make a checkpoint under load, and the old release's last push had gained `--confirm` | Read. A run got through the wait and the upgrade, and was stopped before that push |
| `StoredReleasesIT` | After the wipe of all servers it neither compared the replicas nor repeated a write id. It didn't ask for the log's and the streams' ids. Its secure cases tried `verify` until it passed, and now fail at the first difference | Read. Not run |
| `aSecureClusterThatWasKilledOpensWhole` | The stored clusters were filled with their certificates off. `SecureUpgradeIT` has the old case, from 0.3.0 | Read. Not run |
| `TimekeepingTest`, of a waking leader | It no longer asked that an hour-old id age | Run |
| `BackupGapsTest`, `CodecTest` | Cases that were deleted for old programs also covered code that remains: no gap if the server counts none, and a request that isn't from abroad | Run |

### Weaker, and not restored

All judged by reading. In the first four the behaviour is unchanged, and an expected failure was dropped.

| Test | What is no longer demanded | In its place |
|---|---|---|
| `LostRecordsTest` (O5) | That a replica notices a write that an existing Kafka has lost | No test. It is listed as not promised, and the cluster file must accept the risk |
| `AcceptedLossTest` (W56) | That a session sees its write after an accepted loss, if its old writer reaches only the log | `OldProgramsTest`, for such a writer that reaches a server or controller. The rest is listed as not promised |
| `UnfinishedFolderTest` (O7) | That a folder without its last part is refused | `PushAndWriteIT`, with `--expect-rows`. The rest is listed as not promised |
| `UnshownSchemasTest` (W78) | That rows which were saved under a failed push's schema hide its column | `LostOffsetsTest`: no new row is saved so. Older rows still show it |
| `TimekeepingTest` (O6) | That a time which all restarted clocks have wrong is unconfirmed | Cases for its two harms, early expiry and forgotten ids |
| `UpgradeFormat1IT`, `UpgradeFormat2IT` | A rolling upgrade from 0.1.0 or 0.2.0, which is no longer supported. Data that those releases wrote with certificates on, and a clean stop of 0.2.0 | `StoredReleasesIT`: killed clusters of both, opened with and without their certificates |
| `ArchitectureTest` | That `StreamedColumns` has no thread of its own | Nothing. It is no fault test, and `StreamScan` has the same exception |

### As strict, or stricter

| Test | Verdict | Why | Judged by |
|---|---|---|---|
| `CompressionIT`, `EventTimesTest`, `Overload`, `SlowLog` | Stricter | A retry, an exception or an excuse is gone, and nothing else changed | Read |
| `RandomSchedule`, `Faults` | Stricter | Fresh is excused only in the faulty regions, for each fault's time. Seeds draw the same schedules | Read |
| `RandomSchedule`, while all controllers are down | Stricter than in 0.3.0 | The form above failed seed 15 of `LargeRowsTest`, and was wrong: replicas wait at an unknown schema until a controller answers, as the manual says. `2f6e9a0a` excuses Fresh everywhere for that outage, and only after a new schema or a malformed record | Read, and the failure was run |
| `Expiry`, `Event`, `Checker`, `Traffic`, `ExpiryTest` | Stricter | Expiry under skew is demanded from a set time on, and was never. Without skew it is the same | Read |
| `region-and-node` | Stricter than in 0.3.0 | It joins CI. Its excuse of Fresh was removed, the scenario failed, and the excuse came back (`6ce97870`). A new demand limits it to writes within 2 s of the kill. That is looser than the form that failed. Fresh is promised only in steady state | Read |
| `ChaosIT` | As strict | The file is unchanged. On 24 cores of its own it has three clusters in place of four, with 8 cores each as before | Read |
| `DamagedTailIT`, `FullDiskIT`, `DoubtfulCutsTest`, `OverlappingPushesTest`, `ControlFoldTest` | Stricter | Expected failures must now pass, with the same steps | Read |
| `OldDiskIT` | As strict | Stock brokers must lose records under the same faults | Read |
| `LateWitnessIT`, `SecurityIT`, `GuardTest`, `StateFeedTest`, `GroupTest`, `PushColumnsTest`, `LargeRequestsTest`, `CheckpointerTest`, `AppenderTest`, `ScoresTest`, `Quiet`, the Python tests | As strict | New signatures, or hand-made calls that must not look like an old release's | Read |
| log-faults' `LogCluster` | As strict | Other ports, a session for each node, and a class archive that shortens a start. No wait changed | Read |
| `InspectorTest` | As strict | It waits for Kafka's own write before the step under test | Read |
| `StreamModelTest` | Stricter | The old seeds draw the same writes, and eight more have steps | Read |
| `TimekeepingTest`'s steps, `StampedStream`, `StrandedIdsTest` (deleted) | As strict | The clocks and timing are the same. A repeat had to be refused, and its id must now stay in the window. `LogClockTest` and `StreamModelTest` show that replicas count so | Read |
| `LateChangesTest`, `AdminAnswersTest`, `CredentialsIT` | Stricter | A late change is refused after any wait, and S58 and W113 must pass. The revision check there is the mock's, so `RevisionsTest` and `test_cluster.py` carry the real one. The closed caller's case runs only on Linux | Read |
| `TestGateway`, `MemoryDatasets`, `HttpTest` | As strict | Replicas still lag, but for a session at the log's end. Closings were seen only by changes of datasets, whose tests turn them on | Read |
| `RedisTest`, `RedisClientsIT` | As strict | They expected a wrong count, and are as exact about the right one | Read |
| `IdentityTest`, `FakeCluster`, `PushSchemasTest`, `FeedTest` | As strict | `OldProgramsTest` has the same steps one format later, and demands refusals for older programs | Read |
| `FormatOneViewTest`, and one case each of `LargeTokenTest` and `ConditionalSetsTest` (deleted), `SessionTokenTest` | Subject gone | Their code served only programs of 0.1.0 and 0.2.0 | Read |
| `ReleasesTest`, `ControllerTest` | As strict | Pushes differ by checksum. The case of an accepted loss moved to `ControlFoldTest` with its assertions | Read |
| `ReleasedKeysTest` (W40), `ExportedEventsTest` (S65), `AsOfTest`, `BackupIT`'s JSON Lines | Another outcome | The same steps must now end in a refusal, where a wrong answer was the expected failure | Read |
| `IdReplayIT`, `SentIdsTest`, `ReplayWatchTest`, and the cases of waits in `TopicFeedTest`, `BatchNotesTest` and `IngestPositionIT` (S54, S62) | Subject gone | Feeds that needed the wait are refused, which is tested. `TopicFeedTest`'s random crashes keep their seeds | Read |
| `MergingFeedsIT`'s rules, `IngestPositionIT`'s ids, `ScreenTest`, `AwkwardTextTest`, `TextInputTest` | Another outcome | Input that was skipped or misread must now be refused, and the accepted form is still checked exactly | Read |
| `CutIT`, `SparkWriteIT`, `BackupIT`, on one region | As strict | Their faults are a damaged index in every copy, Spark's tasks, and an export's pause or clock. None depends on replication. The cases that need regions keep three | Read |
| `PushAndWriteIT`, `CheckpointIT`, `SamplesIT`, `IngestRulesIT`, `ExplainIT`, on one region | No fault tests | The assertions are the same, on fewer replicas | Read |
| `TestCluster`, `InProcessCommands` | As strict | Only a shared cluster's command that must succeed runs in the test's JVM, with the same time limit. One that is killed or may fail is a process | Read |
| `HttpSession` | As strict | Only its name changed. The rolling upgrade has the same layout, order and waits, and more traffic | Read |
| The bench's `Target`, `ValueViewsTest`, `ReaderJarIT`, `MonitoringIT` | As strict | The same bytes or files, by another call or name | Read |
| The stand-ins for the scripts of S22 and W19 | As strict | S22's adds only the new setting. W19's sends the same topic, takes only the fix's own refusal, and repeats the events in the form that is allowed | Read |

### The runner

Each fault was planted in a copy of the repository, beside a test that passes. That test alone gave status 0.

| Planted | The run's status |
|---|---|
| A failed assertion, a failed `assert`, an `OutOfMemoryError` | 1 |
| A JVM that is killed, or that calls `halt(0)` or `exit(0)` | 1 |
| A failure in `@BeforeAll`, `@AfterAll`, a static initializer, a constructor or a `@TestFactory` | 1 |
| A class without tests | 1 |
| An unused variable, which Error Prone warns of | 1 |
| A private `@Test` method that would fail | 0, since JUnit doesn't run those |

By reading, the JVMs' flags, `tarn.rounds=4` and the 2,000 schedules of CI are as before, and so are the linters. No class that depends on the order of its methods is split.

A failed assertion, a kill and a failed `@BeforeAll` were planted again after jobs got sessions of their own, with the same result.

### What CI runs

The results of 0.3.0's CI run were not kept, so its tests were taken from its sources: 1,687 methods in 316 classes. There are now 1,818 in 338. Of the old
methods 63 are gone or renamed, and each is in a table above. None gained a tag or a condition that keeps it out of CI on Linux.

A whole run at `bea2c310`, on an overloaded machine, had 3,242 cases passed, 17 failures and 4 known bugs skipped. It had a result for each method in the
sources but six of the simulation, whose two JVMs were ended from outside and counted as failures. `lab/upgrade` came later, and was not in it.

## Release 0.4.0, the work on speed

A model that wrote none of the changes read each removed or changed line of the existing tests, scenarios, checkers, fixtures and test scripts between
`24831c69` and `55c07bd6`. It ran nothing and restored nothing, so every verdict is from reading. No seed of an existing test changed.

### Weaker

| Test | What is no longer demanded | What would restore it |
|---|---|---|
| `PlannerTest.growingAndShrinkingMoveLittleMoreThanTheMinimum` | That a region of 8 to 11 servers which loses some copies at most 1.2 times the minimum. With slices from six servers on, seed 64 failed with 12 copies against 10.8, by its author's account. The bound was then raised by `topUps`, which comes from the planner's own placement, so a worse placement earns a larger allowance. **This is a limit that was changed after a failure.** Growth, and regions of 12 or more, are as before | The old placement. Short of that, a second bound against the old minimum |
| `Rebuilds.storm` | Two demands, though the code changed only in one's wording. Bytes that are read under a turn at the log count neither in `base_reread_bytes` nor under `source="log"`. So neither "No byte of a base is read from the log again" nor "Each region reads a running push from the log once" sees them, and nothing in the scenario bounds them or times the saves. It is not in CI | Bound `source="log_turn"` by the lost replicas' bytes, and by the turns' rate |
| `ShedderTest` (deleted) | That a standing queue is cut for callers that don't cooperate. A get without a priority, as from 0.3.0, now passes every cutoff of a queue, and is dropped only after three quarters of its timeout. No test passes such gets to the `Shedder` under overload. `TurnsTest` and `OverloadTest` cover the starved process and the burst, and `ShedTurnsTest` and `ManyClientsTest` demand more for new clients | A case of `ShedTurnsTest` with `Priority.NONE` and a timeout of 10 s. By the code it would fail the old bound of 250 ms |
| `EntryCacheTest`, of a resize | Over 450 hits of 500 after a call to shrink by a quarter. It is now 350. The shrink must now be whole at once, which H115 needs, but the 500 entries take 5 MB of the 24 MiB that are left. It is no fault test | Moving a dropped shard's entries |
| `BaseTest`, of damage in a reopened base | That a seal after a restart finds damage. The test now deletes the base's notes first. The old demand was the cause of H116, so it had to go, but no test damages a resumed base that has its notes. `blamesTheDiskForDamageAfterAppending` has no restart | The steps of that test, with a sync and a reopening before the damage |
| `NineLogNodesIT` | That lag grows while no controller runs. The demand is reversed, as lag is now meant to stay low. But the test waits 6 s and then retries until one read shows under 3 s, so lag may be high most of the time. A server that ignored the control state's age would pass too. `ControlWatchTest` covers that age, but not an answer's | Restored: it is now demanded of 50 reads over 5 s, and `FeedTest.anAnswersLagCountsTheAgeOfTheControlState` covers an answer |
| `CoreWaitTest` (deleted) | That repeated waits for the core count as delay of reads. Its class is gone, and thread ranks do the job. `ChaosIT`'s servers share their cores, so by the manual they run without ranks | Fresh under overload, on servers with cores of their own |

### As strict, or stricter

| Test | Verdict | Why |
|---|---|---|
| The former expected failures of H114, H116, H117, O9 and O11 | Stricter | They must now pass, with the same steps and limits. H114's calls the allocator under its new name |
| That of H115 | Stricter | It too is unchanged. But both sides of its comparison are the store's own figures, and a snapshot now reports only the slots that it saved, so one that reported 0 would pass |
| That of H118, and `OverloadTest`'s other cases | The same limits, on another model | `FakeNode` now runs the real `Shedder`, where it shed nothing by its queue. It knows each wait exactly, and a refusal costs it nothing, which flatters the result. `ManyClientsTest` charges half an answer for one, and `ShedTurnsTest` uses the estimated queue |
| Those of H109, in `ReaderJarIT` | Stricter | Two searches for names gave way to resolving every reference, and to a run beside the oldest libraries |
| `ReadTest`, of warming servers | Another outcome | With all local servers warming, every read had to leave the region, and now none may |
| `ReadTest`, of a drained server | Stricter | Hedges count too |
| `Overload`, `Tails`, `Heavy`, `Scenarios`, `LoadScenarios` | Stricter | The old demands and loads stay. There is a bound on reads abroad, and there are three more scenarios, of which only `local-reads` is in CI |
| `Truth` | As strict | If one record activates several versions, the last stands in for those that were skipped, where the list used to stop. A result now makes at most one version, so this allowance could be an assertion |
| `Network`, `StreamAudit`, `RandomSchedule` | As strict | Chunks in shared polls are audited too. The draws are in the same order |
| `PrefetcherTest` (deleted) | As strict | `PinsTest` has both cases for the mechanism that replaced the lock, and one for indexes |
| `ReplySlabsTest` | As strict | Two cases now send their requests in one write. A pause would stop the lending that they test. The assertions are the same |
| `BaseTest`, of copying | As strict | Its `System.gc()` cleared weak references to recent blocks, which no longer exist |
| `StreamBoundsTest`, of a search's length | As strict | It has the same bound, measured by addresses |
| `HotPrefixTest`, `QuotasTest` | As strict | The first sends only the lowest priority, which is refused when the old rule refused. Higher ones are not tried there |
| `ControlFoldTest`, `BoundsTest`, `PushSchemasTest`, `SchemasIT` | As strict | The same commands go through the log as results |
| `ReleasedFormatsTest` | As strict | It compares the same two fields |
| `RehearsalTest`, `ArchitectureTest` | Stricter | The first also has TLS and direct reads, and the second one exception fewer |
| `HttpTest`, `AdminCommandsIT`, `MonitoringIT`, `UsageTest`, `UnfinishedFolderTest` | No fault tests | They are as exact about the new paths, fields, units and limits |
| The bench's `Load`, `MemoryLog`, `Rig`, `TestServer`, the `FakeCluster`s, `Health` | As strict | Only benchmarks let a load end early. The fixtures' new switches are off by default |
| `scripts/test-plan.txt`, `.ci/run` | As strict | They gained four classes and a tool |
| All other changed tests | As strict | They have new cases, packages or signatures, and the old assertions |

After that check, `PlannerTest` got its original bound back, as the open bug H155. `ShedTurnsTest` got the open bug H154, and `BaseTest` now damages a resumed base that has its notes.
`EntryCacheTest` demands 450 hits again, as a dropped shard now hands its entries on. H115's test demands a slot's bytes for each changed key. `Rebuilds.storm` bounds
what is read in turns by the lost bytes and by the turns' rate, and the saves' p99 by 1.5 times that of its first window.

## From e958c8f7 on

Each change was read by a model that didn't make it.

| Tests | Verdict | Why |
|---|---|---|
| `overload`, `crowd-overload` and `hot-prefix`, in their full forms | As strict | Both changes followed failures. Servers that share a core now start as one-core servers, where each had a thread for every core of the machine. The reads of "other prefixes" no longer include the two popular ones. Rates, limits and timing are the same |
| The short forms of `overload` and `hot-prefix`, which are new in CI | Much weaker than the full forms | They demand every promise and no failed read, but 40% goodput in place of 85%, and no limit of 5 ms |
| `PacerTest` | A limit changed with the design | The queue of 0.8 s now holds only for an existing Kafka. On Tarn's own log a push keeps 1.5 to 3 s in flight, and a new case bounds that at 5 s |
| `TopicFeedTest`, `BatchNotesTest`, `SparkStreamIT`, `MergingFeedsIT` | As strict, judged by names and removed assertions | Marks took the place of windows and ids, with the same crashes and seeds |
| `CheckpointIT`, `CompressionIT`, `ReleasesTest`, `WayBackTest`, `BackupIT` | As strict | Checkpoints keep their number, and a refused restore became one that must work |
| `NineLogNodesIT`, `Rebuilds.storm`, `EntryCacheTest` | Stricter | They have their earlier demands back |
| The oracle | As strict | It gained erasures, and the guide's rule for a patch and a push with the same cut |

## From 45e3b38b on

Each change was read by a model that didn't make it.

| Tests | Verdict | Why |
|---|---|---|
| `UserSchedulesTest`, of its own coverage | As strict | It counts the rewrites that were made, and no schedule changed |
| `OverloadIT.besideAHotPrefix` | As strict again | As an expected failure it could have hidden others. It is an ordinary test since O11's fix |
| `overload`, through the bench's `Load` | **The workload changed after a failure** | Reads that are unsent 0.2 s after the overload's planned end now count as failed, and are not sent. Limits and rates are the same. A late generator had probably carried the overload into the recovery, but that was not seen in the run that failed. The recovery is easier than in such a run, and is as the scenario states it |
| `rebuild-storm` | Its rig changed after failures | Log nodes get their own cores. The demand on saves moved, with its limit, to `rebuild-storm-saves`, whose servers keep their files in memory |
| `LocalDrill` | As strict | Generators get longer to connect before the start |
| `FetchLanesTest`, `RestsTest` | As strict | They follow new rules with the same assertions |
| The simulation's `Judge`, `StreamAudit` and `TraceAppender` | As strict | Their new exemptions apply only after the deliberate losses of new schedules |

## From bfc01bdc on

A model that made none of the changes read them, up to commit `6f6493d2`. It ran nothing. No limit or seed was changed.

| Tests | Verdict | Why |
|---|---|---|
| `UserVersions`, once one restore has followed another | **Slightly weaker, after a failure** | It had wrongly expected a rollback to reach the first of two equal restores. It now goes back to a restore that another replaced by its number, and accepts a refusal there. Answers are judged as before |
| `AcceptedLossTest`, the expected failure of W551 | As strict again | It was replaced by a test that left out Spark and `write --feed` of 0.4.0, and is now back |
| `ErasuresTest`, which is new | One case waits after a failure | `eachDoubtfulLedgerGetsItsOwnCommand` waits 12 s before a deletion, since the simulated log threw at an append without a dataset. That append was not identified |
| `WriteOrderTest`, which is new | It follows the manual | A far writer gets its turn only after it was overtaken three times |
| `ServerDiskIT` | As strict | It also looks again after a wrapped `IOException`, and its assertions must still pass in the same time |
| `LastReleasesStateTest`, `OldReadersTest` and one case of `SharedPollTest`, all deleted | They follow the manual | They covered programs of 0.3.0, which are now refused at their hello. `TransportTest` shows that |
| `RollingUpgradeIT`, `.ci/run`, `OldProgramsTest`, `IdentityTest`, `StateFeedTest`, `FeedTest` | As strict | They start from 0.4.0. The old client must now read a group, where it had to be refused |
| The oracle | It follows the manual | A pushed backup takes over ordered deletes, like any push. A restore still doesn't |
| `GroupUser`, `RandomUser`, the rest of `UserVersions`, `Pusher`, `GrowthTest` | As strict | The old schedules draw as before, and only a new one has repeats. A group's canary now names its pushes |
| `ScreenTest`, `RegistryTest`, `TextInputTest`, `AwkwardTextTest`, `SparkStreamIT`, `BackupIT`, `PushAndWriteIT`, `LateChangesTest`, `test_cluster.py` | They follow the manual | What was skipped or accepted is now refused, or needs a named confirmation, a revision or a version's number |
| `ErasureIT` | It follows the manual | It names the version behind a repeat, and takes over a namesake's ledger. It expects the same rows, and searches the same files |
| `CredentialsIT` | It follows the manual | A failed push's cell is now hidden from the status for everyone |
| `ArchitectureTest` | As strict | Its exception for real clocks and threads moved from one class to another |
| All other changed tests, and `scripts/test-plan.txt` | As strict | They have new cases, names or signatures, and the old assertions |
| `lab/check` | Stricter | A run fails without evidence for a promise that it is meant to test. Its new exemptions are for its new callers |

### Scripts that stand in for others

| Script for | Verdict | Why |
|---|---|---|
| S609 | **Weaker** | It has the same verdict, but takes the advised name. The original's bare `--confirm` is not refused, and still counts an input twice. No expected failure shows that |
| S617 | As strict, but **only for callers that send a deadline** | The original's write still lands late, so the bug stays open |
| W666 | As strict, for the reader's folder | It also demands an answer and an unlabelled write. The other half, a running reader of 0.3.0, rests on `TransportTest` |
| S894 | As strict | It reads the erased key after the refused canary, and again after the advised command and a second canary |
| S895 | As strict | It runs the command that is printed for the exported dataset, leaves the other ledger, and also demands that the rows were loaded |

The other new scripts replace none. Those of the testers' finds are unchanged copies.

### Arguments that no fix is possible

| Bug | Does it hold? | What is left to try |
|---|---|---|
| S617 | For Redis | HTTP could refuse a change without a deadline, which would break today's plain callers |
| S612 | Only in that Tarn can't decide | It could stop, as it does for other writers, by counting a push or a patch as one. That was declined, since ordinary use would need a confirmation, and the case has an expected failure. Writers of 0.4.0 and forgotten feeds also go unnoticed, and have none |
| W662 | For the bytes of one file | A dataset could demand `--expect-rows`, as the entry says |
| W675 | For the commands on one port | `CLUSTER` could name a port of its own, on which keys without a hash tag are refused |
| S610 | For a file that is written after its data was read | A pipe or a Spark job could stop if it hides any write. A patch from Spark and `PushJob` could at least look. No expected failure shows these |

### What the promises gained

- The lines on a late request, the Java client's last attempt and a producer's own partitioner describe S617, S615 and W647. The README lists each as open, and each has an expected failure.
- The line on plain Avro that exactly fits another schema is a new exception, with no id or test. Such a message has the same bytes as a sound one, so no check can find it.
- "Not on top of a later one" excepts an existing Kafka and writers of 0.4.0. The known issues list both, but neither has a test.

What remains of S609 and S610 is not among the known issues.

## Changes since `6f6493d2`

A model that made none of the changes read them, up to commit `3419697f`. It ran nothing. `lab/verify` is unchanged.

| Tests | Verdict | Why |
|---|---|---|
| `features.py` and its judge | **Weaker, after a failure** | A checkpoint from the lost period may now keep lost writes, as the manual already said. But each key may then keep any of that period's writes up to its end, even those saved after the checkpoint, and Tarn's own listing says whether there was one |
| The expected failures of S617, S1140, W657 and W1125 | They never ran; mended | They had `@KnownBug` without `@Test`. So had those of S615 and W675 at `6f6493d2`. Nothing guards against that mistake |
| `AbandonedWritesIT`, where writers meet at a key | Was weaker; restored | It ran only gateways, and passed over a failed write. It now runs both kinds of writer |
| `SparkWriteIT` | Was weaker; restored | It stripped any white space from exported lines, and now only the marks |
| The rest of `AbandonedWritesIT` | Stricter | The closed writer's case was an expected failure for some commits, and demands the same again |
| `AttemptsTest` | It follows the manual | A grace replaces the attempts without a stamp. The expected failure now shows S930, which is narrower |
| `WriteOrderTest` | As strict | Its loop has three rounds, as before |
| `MarksTest` | Was weaker; restored | Marks are now lost only with all replicas, and `OriginsTest` demands exact sums otherwise. The deleted case of a push past the log's end is back in that form |
| `OriginsTest`, which is new | Its timing changed after a failure | In the case of a grown dataset, the last writes now come just before the loss, so that no checkpoint has them all. That is its premise. It still demands the exact sum |
| `PatchDeletesTest`, the new case of H1111 | Stricter | Its times changed so that it reaches the checkpoint in question |
| W551's expected failure, deleted | As strict | `MarksTest` now sends such repeats to whole servers |
| H683's expected failure, deleted | **Weaker in one point** | `DamageIT` flips the bit on a real log node. A follower can still copy it, and no test shows that |
| `ErasureModelIT` | Stricter | It has more steps, searches all files after each, and excuses no deleted dataset. Seed 1 draws another order. A filter on versions is gone again, and the patches before the purge are back |
| `ErasuresTest` | As strict | Only the visibility of its methods changed |
| `UserVersions` | Stricter | Both exceptions for repeats are gone. It takes from Tarn's listing whether an earlier push was kept, and `LifecycleSchedulesTest` checks that listing |
| `UserVersions`, after seed 50 failed | It follows a documented change | It predicts W1041's way back, by the age of the full push, and still exactly one version. The manual's sentence was made precise only after that failure |
| The oracle | It follows the manual | The later of two deletes counts for a pushed backup. Only the new schedule lets a checkpoint hold lost writes. `rollout.md` gained three rules from the code while that schedule was built, and none excuses a wrong row |
| `DatasetCheck` | As strict, after a failure | It expected a rejected push, against the manual as it already was. It still demands exactly one base |
| The former expected failures of S830, S885, W664, W667 and H65 | As strict or stricter | The first two now expect a refusal, and the same rows |
| Those of W520 and W665 | As strict | The first uses a real backup. The second is handed the first run's time, and `UnnamedInputsIT` covers the command |
| Those of W54, W669, W675, H684, H694, H697, H889 and H914 | Stricter | Only the mark is gone |
| `PartitionersTest`, `PlainRowsTest` and S612's expected failure, all deleted | As strict | `BacklogTest`, `OnlyWritersTest` and `LateTombstonesIT` have their cases |
| `AdminTest`, `ClockErrorsTest`, `TopicFeedTest`, `test_connections.py` | They follow documented changes | An abort waits only until a region has heard, each log node records all nodes' errors, a feed reads ahead, and Python's deadline lies a fifth early |
| The stand-in script for S930 | As strict for a closed client | It stalls the first attempt, since no third is made, and has the same verdict. `KILL=1` stalls past the grace, so it can't show what remains |
| All other tests, and the scripts | As strict | They have new cases, signatures, imports or paths, and the old assertions |

### Arguments that no fix is possible

| What remains of | Does it hold? | What is left to try |
|---|---|---|
| W662, O7: a cut at a line, or a missing last part | For the input alone | A dataset could demand `--expect-rows`. A push could also stop at fewer parts than the served push had, as it does at a missing marker. Both expected failures give Tarn nothing to go by but a count, so they may never pass |
| O5: an existing Kafka | For the loss. **Not for the silent answer** | A replica could refuse reads after a change of leader until its peers have answered. That was declined, since it breaks Served. The mode could also be dropped |
| W78: rows that old releases saved | Yes | Nothing. Such a row reads as it was written, so this is no wrong answer |
| S610: a file that is written after its data was read | For telling the cases apart. **Not for stopping** | `now` could need a confirmation whenever it hides a write, as tombstones do under the same doubt. A folder could date from its oldest file, and a cached Spark job from its files. No expected failure shows the rest |
| S617: a late write without a deadline | For Redis. **Not for HTTP** | HTTP could demand a deadline, always or by a setting. The entry gives only the cost of that |
| S930: a killed Java client | Only if no near writer may wait | Gateways already take turns, and so are exact at the cost of H932. Java clients could do the same by a setting. A real attempt at that as the default failed two fault tests |
| W657: counts at two gateways | **None is claimed** | The entry lists three fixes, and none was tried |
| W675: split calls of plain keys | **No** | A port for cluster clients would be exact, as the entry says. So would a setting that turns cluster mode on, and then demands tagged keys of all |
| W1125: an `mset` of two datasets | While each dataset has its own slot | Cluster mode could demand one tag for all datasets, by the rule that now refuses plain keys. An `mget` of a group's members is split too, so it can mix versions, and has no test |
| W664: a cut lies early by the clocks' error | That no cut is exact. **Not that the push must go on** | It could stop at a put within that error, as it does at an addition. No expected failure shows the rest |
| W7: deletes of a version that is lost everywhere | Yes | Nothing. No copy is left, and the push stops until that is confirmed |
| H887: sound CSV that is refused | Yes | Nothing. The bytes are the same, and a refusal loses no data |
| S634: a paused embedded reader | Yes | Nothing can delete its files. The status could name the readers that have fallen silent |
| S612: a late tombstone | For the stop. **Not for the seconds after a put of 0.4.0** | The entry says that no call could be refused. But the log's leader could hold that append off, as it refuses those under an unshown schema. No expected failure shows the rest |
| O9: an old gateway's certificate | **Only for certificates that exist** | New servers' certificates could carry a mark. Nodes could then refuse an unmarked one unless its name is a member. A server that has yet to join would need a new certificate |

## Changes since `3419697f`

A model that made none of the changes read them, up to commit `d3bbddea`. It ran nothing.

| Tests | Verdict | Why |
|---|---|---|
| `RedisClientsIT`, the new case of racing connections | **Weaker, after a failure** | It counted 13 changes for 6 under a schema with required fields, and then got a nullable one. No test shows that wrong count. The old cases are unchanged |
| `ReaderJarIT` | Was weaker; restored | For some commits it only looked for a warning. It now finds the resolver in two live clients of the renamed Kafka |
| `FullOverloadIT`, which is new | Stricter than CI was, but **not yet the strict form** | It runs both full forms, and enforces every promise. But it excuses any goodput, though every recorded run passed 85%. Its expected failures are marked racy, so a fix wouldn't show |
| `FullOverloadIT`, after it failed | The same seed, load and limits | It now runs `tarn chaos` as a process, with more heap and without `TARN_CROWDED`. It would pass with an empty list of demands. Beside other load it broke Fresh in this form too, so the heap doesn't explain that failure |
| The generator `Load` | Was weaker; restored | It is the same as before `9ad2801a`. `ClientsBench` and `Moments` only report more |
| `rebuild-storm` | Was weaker; restored | It has the old demand on saves. It was not run, and no test runs it, so H332 has no expected failure |
| `features.py` and `judge.py` | Stricter | Lost writes may stay only up to the checkpoint's time and a second. That time still comes from Tarn's listing |
| `OriginsTest`, W1011's case | It follows a documented change | It demanded that retries are saved and count once. Now they must be refused, and all replicas must have the exact sum afterwards. So it demands less availability, and no less of the answer |
| `AnotherLogTest`, `SparkWriteIT` | Stricter | Each had asserted its bug, and now demands a refusal |
| `WriteStallTest` | Stricter | The old case shares a key, so that its write still waits. A new one has other keys. S1140's case demands one exact code |
| `KnownBugTest` | Stricter | It shows that `@KnownBug` alone runs a test |
| `ListenerOfLargeRowTest`, `BackupIT`, `SparkExportsIT`, `LostLogIT`, `WitnessIT` | Stricter | They have more assertions or inputs |
| The former expected failures of S1012, W657, H42, H482, H689, H690 and H692 | Stricter | The mark is gone, and the assertions stay |
| `RedisCountsTest` | As strict | The deleted case tested a class that is gone. The new ones use a model of the log, so only `RedisClientsIT` races over a real one |
| `FullDiskIT` | As strict | It fills the disk until a write fails, and has the old assertions |
| `HttpTest` | As strict | It still demands the exact list of codes, less the Java client's new `INTERRUPTED` |
| `GuardTest` | As strict | It has three new cases. The old ones get an empty note, and keep their assertions |
| `UserReads`, since `bfc01bdc` | As strict | It passes on all of a row's columns in place of a fixed list. It leaves out nulls and widens numbers, so it doesn't check their types |
| `UserWrites`, since `bfc01bdc` | Stricter | It adds event times and a sure delete. Schedules without event times draw the same numbers from it |
| `SimBackup`, since `bfc01bdc` | As strict | It carries ids, event times and a checksum. The oracle uses the saved rows only to tell whether two backups are the same |
| All other tests and fixtures | As strict | They have new cases, helpers or signatures, and the old assertions |

### The new expected failures

By reading, each fails for its bug's reason. These have flaws, and the others assert the right behaviour.

| Bug | Flaw |
|---|---|
| W54 | The case above it demands schema 1 after the same steps, so both can't pass. It would also accept no schema, which hides saved values |
| O6 | Its entry shows that no rule on these readings can pass it. A push that checks its own clock would fix the bug and still fail the test |
| S612 | It demands that the control state changes in no time, and sends no tombstone. A fix in the feed wouldn't pass it |
| S610, W107, W970 | They ignore the command's exit status, so any failure of the command would look like a fix |

### Promises and caveats

| Page | Verdict |
|---|---|
| `promises.md` | **Weaker in two sentences,** which now match unchanged code. A cut can lie 1.5 s early in two more cases (W664, open). Lost writes can stay in a push or checkpoint. The eight promises are unchanged |
| `existing-kafka.md` | **A new caveat without a fix.** Late writes are S615, which is open. Ids that a clock's jump ages have no test or known issue |
| `promises.md`, `redis.md` | **They promise too much.** The caveat on counts is gone, but a row that lacks a required field is still miscounted. The known issues don't have that |
| `push.md`, `erasure.md` | They promise too much for S885 and S1273. The README has what remains |
| `http.md`, `redis.md`, `log.md`, `runbook/servers.md` | They state what fixes cost in time or availability |
| `known-issues.md` | The rests of S609 and S1241, W90, H450, H550, H555, H1152 and O14 are open without an expected failure or a row in the README |

### Arguments that don't hold

| Bug | Claim | Why not |
|---|---|---|
| W90 on an existing Kafka | No fix | The stamps can't tell a step from a pause. But an id may be kept too long, so every such gap could count as no time |
| S1273 after `checkpoint()` | No fix | The job can't tell. It could still stop if its lineage is unknown, as it now does if its age is |
| W1125 | No gateway can fix it | It holds by default. A setting that demands one tag would be exact |
| W664, S610 | A stop would refuse correct pushes | That is a cost, which step 4 accepts. No fix was tried |
| S617 | The attempt failed | It failed because old callers send no deadline, which is a change of protocol. A setting was not tried. It holds for Redis |
| H1150 | Only speed | It holds for p99. The runs on shared cores broke Fresh, and once Served |
| H1152 | Only the speed of a start | Reads failed, also in a benchmark of three regions |
| H490, H550 | It didn't recur | H490 had one run, with under half the partitions and no far regions. H550 had a model without its log. Neither is shown not to occur |
| H52 | A new feature | Writes stop, so it is an outage with an untried fix |

The arguments for S43, O4, O5, O6, H8, H12, H62, W9, W56, W520's old backups and W665's pipes hold.

After that reading, the racing connections' first schema came back as W1217's expected failure, and S885 and W647 got theirs.

## Changes since `1e314740`

A model that made none of the changes read them, up to commit `448a5904`. It ran nothing. No seed was changed.

### Weaker

| Test | What is no longer demanded | What would restore it |
|---|---|---|
| `MisreadMessagesTest`, S55's former expected failure | **Its workload changed.** A confirmation had to cover only the first of two bad runs that were both in the topic. It still covers both, as the manual and the refusal now say. The new case, like `StayingConfirmationsIT`, shows that it covers no later run | A confirmation for each run |
| `features.py`, of a checkpoint that outlasts a loss | **A limit changed after a failure.** The old one was wrong, since a checkpoint's rows are read after its as-of time. But the new one excuses lost writes until the checkpoint was first seen served, or all of them if it was never seen | Judging by `Push.rows_ends` |
| `TimedAppendsTest` | Two cases went with their code, and one had asserted W90's bug. No test took their place, so nothing shows that a step during an upgrade from 0.3.0 ages no id | A repeat across such a step in `StoredReleasesIT` |

### As strict, or stricter

| Tests | Verdict | Why |
|---|---|---|
| `ChaosIT`, through `scripts/test-plan.txt` | Was weaker; restored | After `OverloadIT` failed, it got 20 cores in place of 24. It then ran two clusters with 10 cores each, where it had run three with 8. It now has 16, so 8 each again |
| `FullDiskIT`, H1181's former expected failure | It follows a documented change | The node had to write 20 more stamps on a disk without a free block. It must now wait, and then serve its record. At first the disk was freed at once, which was weaker, and now it stays full for 10 s |
| `DatasetCheck.wayBack`, `Plants` | It follows a documented change, after a failure | The old rule rejected a push that `--to` had left going forward, which no rollback had rejected. The new one still demands exactly one base, reports a missing version as a gap, and has a plant. It also rejects the pushes that `--to` goes back past. **The manual said neither until the check had failed.** The product's rule was not changed for it |
| The rest of `DatasetCheck` | As strict | A saved write without a count gets its own label, and still breaks promise 53 |
| `run`, and the rest of `features.py` | Stricter | They gain an upgrade and kills around an accepted loss. The added retries and waits apply only there |
| `TimekeepingTest`, O6's expected failure, deleted | As strict | No rule could pass it. `UnmeasuredOutageIT` demands the refusal and the saved row on real processes. It skews the pusher's clock in place of the log's, which gives the same difference |
| `KeylessMessagesTest`, deleted | As strict | `BacklogTest` moves the same 50 rows. It has 10,000 keys in place of 400,000, but that class takes no sample, and one case starves it of memory |
| `CanaryColumnsTest` | It follows a documented change | W54's two cases contradicted each other. The other user is now refused, and the abort must leave no schema |
| `OpenLoadsIT`, `RemadeDatasetsIT` | Stricter | The cases of W107 and W970 moved, and now demand the refusal and the exact sum. S610's and W664's check the exit status |
| `OvertakenInputIT`, `ChecksIT` | As strict | S885's former expected failure moved here, and demands the refusal. The first push's file is now aged, as a push without a time has a date. The assertions are the same |
| `UnnamedInputTest` | As strict | H1112's case asks the call that now decides, and `UnnamedInputsIT` has the command. W665's old case must pass, and a fresh copy is the expected failure |
| `SilentWritersTest` | Stricter | Its expected failure now sends a tombstone and reads the row. `LateTombstonesIT` has the seconds after a put of 0.4.0 |
| `ReadPositionTest` | As strict | H683's case must pass, for an existing Kafka. One new case asserts that a lone copy is believed, which is what remains of that bug |
| `test_failover.py` | As strict | Its timeout is 3 s in place of 40, as the call now waits that out. The assertion is the same, and the old code would fail it at either |
| `RedisCountsTest` | It follows a documented change | `DEL` of an unfinished row gives exactly 1, where it gave 0 |
| `RedisTest`, `RedisClientsIT` | They follow a documented change | Lettuce's cluster client must use one tag, so more is refused. The cases of W675, W1125 and W1217 must pass with their old assertions |
| `AcceptedLossTest`, `OriginsTest` | They follow a documented change | They name their down servers. The assertions are the same |
| The simulation's `LogCluster` | As strict | It threw at a record of a dataset that had just been deleted. It passes over only that record, and still audits it |
| `LifecycleUser`, `JudgedDataset`, `SimBackup`, `UserCommands`, `UserRollouts`, `LifecycleSchedulesTest` | Stricter | The old schedules draw as before. The new `UserGuards` got `writeToNew` after seed 1 failed, which is right: the real command begins a layer of deltas only when it needs one |
| `DamagedTailIT`, `PurgesTest`, `RestoredRowsTest` | Stricter | The marks of H103, H1300 and W101 are gone. The first also forbids a restart |
| `FullOverloadIT` | Stricter | It names the demands that must be there |
| `LostErasuresTest`, `ErasuresTest`, `CompactionTest`, `ExistingKafkaIT`, `UserAppendsTest`, `SparkExportsIT`, `BatchNotesTest`, `SharedConnectionTest`, `TogetherTest`, `KeptVersionsTest`, `LogClockTest`, `CutsTest`, `NotesTest`, `KnownWitnessesTest`, `OldGatewayTest`, `RedisAnswersTest`, `RedisSessionsTest`, `AwkwardRestoresIT`, `InheritedErasuresIT`, `ReleasesIT`, `InputEndsTest` | Stricter | They have more cases or assertions, and the old ones |
| `GuardTest`, `StampedStream`, `Quiet`, `LogLink`, `MemoryLog`, `MemoryConnection`, `MemoryPartition`, `BackupIT`, `SessionTableTest`, `GroupTest`, `RegistryTest`, `ScreenTest`, `TopicFeedTest`, `test_cluster.py`, `test_feast.py` | As strict | They have new signatures or helpers. New switches are off by default |
| `ArchitectureTest` | One more exception | The pusher's `LogClock` may read the wall clock. The store's class of that name is outside the rule. It is no fault test |

### Earlier changes that had no verdict by name

These changed between `bfc01bdc` and `1e314740`.

| Tests | Verdict | Why |
|---|---|---|
| `Oracle.java` | It follows the manual | It gained event times, expiry, repeats and pushed backups, and gives one row for each state. The one exception is `mayRead`, below |
| `Judge.java` | As strict in the old schedules | Only `LifecycleUser` lets a checkpoint hold lost writes. There each answer may have them up to another write, so a checkpoint that changed between reads would pass |
| `Rebuilds.java`, `LoadScenarios` | Stricter | Both forms of the storm now demand quick saves |
| `BusyLoaderIT`, `LateWitnessIT` | Stricter | Each gained a case, and the old one only shares a helper. H481's expected failure holds both loaders, and fails at the write |
| `ExportedEventsTest` | As strict for a backup of this release | W520's case must pass, with the same waits and a real backup. The old one had no ids, like a backup of 0.4.0. That still counts twice, and has no test |
| `OldReadersTest` | It follows the manual | Its cases for 0.3.0 went, as that release is refused. Two new ones cover 0.4.0 |
| `AcceptedLossTest` | Stricter | It has two new cases. W551's expected failure went to `MarksTest`, as judged above |
| `test_feast.py` | As strict | It counts asynchronous requests too, as those now take their own path |
| The rest of `scripts/test-plan.txt` | As strict, but for `OverloadIT` | Classes were added or split. `OverloadIT` failed beside the other jobs, and starts first again, as it did in 0.4.0. That failure's cause is unproven |
| `Check`, `Recorder`, `Gateway`, `History` | Stricter | They have more callers and promises. A run without evidence fails |
| `KnownBug`, `ExpectedFailure`, `LateLogTest` | Stricter | The mark alone runs a test, and H482's case must pass |
| `Truth`, `Network`, `SimApplication`, `UserFeed`, both `LogCluster`s, `TestServer`, `FakeCluster`, `TestGateway`, `MemoryDatasets`, `GatewayFixture`, `MakeFixture` | As strict | They have new hooks, which are off by default, new data, or the calls of new code |
| `CanaryTest`, `AppenderTest`, `SteppedClockTest`, `CutTest`, `ControlFoldTest`, `ControllerTest`, `DiscardedWritesTest`, `LabelledWritesTest`, `GrownRowsTest`, `ReplySlabsTest`, `LargeRequestsTest`, `RedisSessionsTest`, `FileFeedTest`, `RerunTest`, `RestoredFeedTest` | As strict, judged by their removed lines | They follow new signatures and rules, and are as exact. One case moved to `SessionTableTest` |
| `StrangersIT`, `DamagedTailIT`, `StoredReleasesIT`, `CheckpointsTest`, `SickReplicaTest`, `UserSchedulesTest`, `WayBackTest`, `GuardedQuorumTest`, `SupervisorTest`, `TimekeepingTest`, `LostNoteTest`, `LostRecordsTest`, `ManyClientsTest`, `IngestPositionIT`, `MergingFeedsIT`, `SecurityIT` | Stricter | No line of them was removed or changed |

No other fault test that changed since `bfc01bdc` lacks a verdict.

### The new expected failures

By reading, those of S610, S612, S1273, S1360, W90, W664, W665, W675, O9, H1386 and H1401 fail for their bugs' reasons. So do these two, but no fix alone can pass them.

| Bug | Flaw |
|---|---|
| S885 | `aStandingFileOfCorrectionsLiesOverEachNight` demands the opposite after the same steps |
| H52 | `NotesTest.awaitStall` demands the wait after the same steps |

`HeavyBugsIT`'s eight are skipped in CI, and all are marked racy, so no fix would show. By their author's account, those of O14, H1152 and H1400 failed as expected. The trials of H230 and H490 didn't show their bugs,
and the cases of H332, H450 and H555 were never run. Its cases that run the check enforce only Saved, Written and Forward beside their own promises, so an understated lag or a mix of versions would pass.

### Promises and caveats

One sentence that `promises.md` has gained since `bfc01bdc` excuses a fault that the README doesn't name: ids across a backup of 0.4.0 (W520). Such a file has no ids, so no fix is possible, and `known-issues.md` lists it.
The sentences on plain Avro, on a topic's growth and on lost writes in a checkpoint are limits. The others describe S615, S617, S930 and W664.

| Caveat that the manual has gained | Verdict |
|---|---|
| A restore's start (S1360), fresh copies (S610), lost parts (W662), forgotten inputs (W665), steps on an existing Kafka (W90), other Redis libraries (W675) | Open bugs with tests. S1360's has only the feed, and not the retry or the checkpoint |
| A patch without a time over a full push (S885), and an export behind Spark's `checkpoint()` (S1273) | Open bugs with tests. At this commit the README has no row for the second, or for H1386 |
| A killed Python process, a call with only some keys tagged, a rerun of a pipe with ids, a named time over a full push that gave none | Proven limits. The bytes are those of a correct use |
| Refusals beside a first canary, in a group, after a loss or at a wrong clock, and the waits of Python, `ingest` and closed sequences | What fixes cost |
| A log node ends on a full disk before Linux 5.11 | **The rest of H1181,** with no test or known issue |
| With `--keys`, Kafka keys are taken to be the rows' keys | **The rest of W647,** with no test or known issue. The feed could compare them, as it does without that option |
| A push that 0.4.0 rewrote twice can give compressed bytes (W1367) | **A wrong answer without an expected failure or a row in the README.** The dictionary is gone, but no refusal of such reads was tried |

Redis's `OUTCOME_UNKNOWN` for a saved write without a count is in the manual. It breaks promise 53 with no fault under way, and is open as H1386, with a test.

### Arguments that no fix is possible, or that an attempt failed

| Bug | Does it hold? | What is left to try |
|---|---|---|
| S610, S885 | The cases can't be told apart, and the attempts were real. **But each was undone for refusing correct pushes,** a cost that step 4 accepts. S610's 16 classes were judged by reading | The same stop under a confirmation of its own, which would leave the other check in force |
| S617 | Yes for Redis. For HTTP the attempt was exact, and was declined for breaking every plain caller | A setting |
| S612 | **No.** The entry names a fix and says that it was not tried | Rows that name their writer |
| W662 | Yes, for the input alone | A dataset that demands `--expect-rows` |
| W664 | Yes. No cut is right in both cases, and the stop refused 3 of 10 correct pushes in one run, with no safe way on | Nothing |
| W665 | For a pipe without ids and a file with other bytes. **For a fresh copy only if the state must be bounded** | Fingerprints in the log, as erasures have |
| W675 | The attempt was real, and refused plain redis-py clients. That cost was accepted for Lettuce | A port or a setting for cluster mode, which would be exact |
| W90 | **No.** Any threshold leaves a rest, but an id may be kept too long. The case without a leader had no attempt | A window that is 20 s longer on an existing Kafka, which covers one such step |
| S1273 | For an export from before the first erasure, in another cluster. **Behind a checkpoint, a real attempt was undone for refusing a correct job** | Stopping only if the Spark application has read an export, as the entry says |
| S1360 | **None is claimed.** The entry names a cure that was not built | Stopping the feeds at the start |

## With the stream's dictionaries

The simulated user's puts became long, so that the log forms spans, and that shifted every seed. Three schedules then failed for flaws of the tests.

| Test | The flaw | Now |
|---|---|---|
| `UserFeed` | A message that was sent out of turn timed out, and a copy landed once its turn had come. It rightly counted, and the oracle didn't know it | Under faults it follows a message that is never sent. Without faults it is as before |
| `StreamAudit` | Its bound allowed one key's entries for each record, and a copy of the ledger had several keys | It allows as much for each erased key |
| `UserVersions` | It took a fresh cut for valid, though that has no pin. A checkpoint passed it while the controllers were away for 12 s | A refusal is excused only if a checkpoint began while the command ran |

## With lists and kept versions

| Test | The flaw | Now |
|---|---|---|
| `UserRollouts` | A new schedule rolled a group back to a version with `--keep-patches`, which gave exactly the served rows. Tarn refuses that, and the model expected a new version | That one refusal is accepted, and only if every member's rows would stay the same |
| `features.py` | `pause_client` and `stutter` strike a Java recorder, which it doesn't have, so the script ended with an error | It leaves those two faults out. `run` still has them |

## After the change feed

A model that wrote none of these changes read them. The first table has those that an earlier review had left, and the second those from `e92f039a` to `c2b41eff`.

| Test | Verdict | Why |
|---|---|---|
| `SlowRestoreIT` | As strict | Two cases say `--separate-keys`, and write no key of the feed. Their assertions are the same, and a new case covers the wait without that option |
| `FeedModelIT` | **It wasn't, and is again** | It sent no new run after a loss, even when a restore came first and Tarn would take one. Now it does, and that case passed with seed 2, which takes this path. Its restores always say `--separate-keys` |
| The tests' Kafka producers | Stricter | One request at a time changes only how the source topic is filled. `FedDataset` now fails if a send does |
| W641's adapted script | As strict | It only gains `--run 1`. Like the original, it passes if the restore is refused |
| S635's adapted script | **It wasn't, and is again** | Taking each cut delayed the next push, so a run had 6 in place of about 11. Nor did anything notice refused pushes. The cut is now taken in the background, and most pushes must succeed. It passed with 8 of 8, purged after 84 s |
| `ChecksIT`, against 0.5.0 | It follows the manual | Four cases on `--as-of now`, ages and `--rewind` went with those options. `AsOfIT` has their refusal, and a time later than the files, for a push, a patch and a redirect. `UsageTest` has the bare `--confirm`. Three cases are new |
| `Recorder`, against 0.5.0 | The same | Token by token it differs in its package, a charset and one pair of brackets |

| Test | Verdict | Why |
|---|---|---|
| `ChangeReads` | Stricter | It has a consumer that dies at patches. A listener on a canary was compared with a consumer, which never follows one. The oracle now judges it |
| `UserRollouts`, `WayBack` | They follow the manual | A rollback may make no version only if it names the served rows, and a repeat must give the same number. Rejected pushes are promised last. That promise now rests on Tarn's own list of versions |
| `RestsTest`, `CoreAlarmTest`, `ServerWatchTest` | As strict | They follow new arguments, and keep their limits |
| `ManyClientsTest`, `WideReadsTest`, `RebuildTest`, `ChangesTest`, `RankingSchedulesTest`, `KeptVersionsTest`, `AdminCommandsIT`, `ReleasesIT`, `PlantsTest`, `judge.py` | Stricter | They gain cases or demands |
| The checker's new reads | Stricter | No old read is judged more mildly. A kept version's `NOT_FOUND` is excused if no controller says whether it is kept |
| The checker's upgrade | **Fewer old clients** | Recorders of 0.5.0 can't read the compressed log, so one region must be new. The default had made two new, and now makes one |
| `features.py` | As strict | It excuses the checkpoint that an acceptance kept by that version's first listing, which a later checkpoint can't replace |
| W653's stand-in | Stricter | Its pushes name a cut, and the check of the key count must be what stops the short one |
| `bench clients lost-server` | As strict, if its line is read | A rebuild that runs out of time is now reported as unfinished, with a rate, and no longer ends the run |
| The drill | **Its start is easier** | It had collapsed in its warm-up, and clients now connect in turn before that. No judged window is shorter, but nothing in it meets a crowd's first handshakes. The write rates went back up |
| The promise on short overloads (H1880) | **Weaker than the plain 2 s** | "6 s after" is tighter than "9 s from its start" for an overload of under 3 s, and looser for a longer one. The measured worst is 8.8 s from the start |

## The drills with wide reads, and the last stand-ins

A model that wrote none of these changes read them, up to `2759c3b1`, and ran nothing. The plans are compared with `6cc9115c`.
The task for the drills allowed "a rate that leaves a third of the cores free, with the data and the rebuilds scaled to fit".

| Test | Verdict | Why |
|---|---|---|
| `one-machine.toml`, its partitions | **Not as strict,** but within that allowance | It has 800 in place of 2,066, and 832 rebuilds in place of 2,158 get the same 70 s. So their ending in time doesn't show that the old miss is cured. That 2,000 don't fit is a fair inference from 25 busy cores of 32 in the steady window, and was not run |
| `one-machine.toml`, its load | Harder, but for the warm-up | A fifth of the reads make about as many messages, twice the keys and 16 times the bytes. Writes are as many and 8 times as large, on a fifth of the keys. The warm-up is 40 s in place of 10. Phases and limits are the same |
| `many-machines.toml` | Another test: **lighter in reads,** harder otherwise | A region reads 30,000 keys a second in place of 800,000, and 30% of the bytes. It has about twice the messages, 5 times the loaded partitions and 8 times the written bytes. A pass would say nothing of the old rate |
| Clients connect before the warm-up | **Not as strict,** and outside that allowance | It holds for every plan. The recorded dataset's first connections were judged, and no longer are. A read that fails meanwhile is only logged. No drill now covers a crowd that starts cold |
| The local floor comes afterwards | As strict in its rule | The load, the better window and the factor are the same, and the cluster is killed first. Its unwritten pages could raise the floor, and so the limit. That was not measured, and no window passed |
| `FileSource` (`0b948de2`) | As strict as `6cc9115c` after a restore | The new run is sent there again. The first try after a loss still sends none, since Tarn may refuse it, and this test doesn't demand that refusal |
| S635's adapted script | As strict | The pace, the limits and the verdict are the same, and most pushes must be served. Its row in `earlier-results.tsv` is from the earlier, weaker adaptor |
| H698's and H701's | As strict | The gateway in use is still the one killed, and the empty marker is never read, so the outage begins at the same listing. The verdicts are the same |
| W653's stand-in | Stricter | The whole push must pass, which is what shows that patches are counted. It has no control |
| W1505's stand-in | **Not as strict in one point** | The old feed after the new restore is stopped after 40 s, and nothing checks that it was refused. On slow cores it may not have tried to write. The recorded trigger waited for its end, so that pass stands. The refusal of 0.4.0 is left to `OldProgramsTest` |
| The checker's `Data` and `NewReads` | The same | Brackets and a cast change no value |
| The promise on short overloads | Stricter than at `c2b41eff` | It now has both bounds. It is still weaker than the plain 2 s |

Nothing else in a test, checker or benchmark changed after `c2b41eff`. Both large drills failed, so no easing gave a pass.
But `2759c3b1` took the late rebuilds out of the known issues, though only the smaller plan has ended them in time, and 34 of 2,101 were late on 3 × 300.
`performance.md` still gives the old plan's figures beside the name of the file that has the new one.

## The review of 0.7.0's first fixes

A model that wrote none of them read the changes to fault tests since 0.6.0, and found no limit, timing, load or seed eased. It found that `StoredReleasesIT` ended a feed's wait by hand for format 6 too, which it now does only for format 5.
The stored cluster of format 6 waits for two feeds after its loss, so `format6KeepsItsCertificatesAndIds` runs those again before it writes. That step came after the review.

## The tests of reads near capacity

A model that wrote none of these changes read them, up to `cd92c1d2`. It ran only what the table says.

| Test | Verdict | Why |
|---|---|---|
| `bench clients`' load | As strict as was asked, by reading. **It has never run in its real shape** | It takes 82.5% of the survivors' cores over their CPU time for a get, just before each fault, and reports that time and the steal. Gets are cheapest in a backlog, so the figure errs towards more load. Other work in those 3 s, such as a compiler's or the push before `arrivals`, lowers it. A lower load than before is possible, so `--peak 28000` must still be reported, and that takes a run of its own |
| `OverloadIT` | Stricter, **after a repair** | A second peak had excused any collapse that outlasted the overload, even below the old 40%. That floor now holds against the first peak. Between 40% and 85%, a lasting slowdown still passes for the host's |
| `FullOverloadIT` | Stricter | It had excused any goodput |
| Whether those two can flake | Yes, but not by a narrow margin | Their four runs had 106% to 135%. They fail if the host takes a fifth or more of the speed in the 10 s that are judged, and in neither measurement of the peak. The peak is itself measured in an overload, so they show that goodput doesn't fall further, and not that it is near the capacity |
| `RestsTest` | As strict for a deep overload, and it can't flake | The limits are the same, and its time is simulated. "Shedding" had meant any cutoff, and now means three halvings. A mild overload's smaller rests are the design, and a new case holds them |
| `AsideReadsTest` | Stricter, and it can't flake | The old assertions are all there, and its clock and seeds are fixed. The new cases of ranking depend on the number of cores, and passed with each from 1 to 12 |
| `RefusedReadsTest`, `RankedListOverloadTest`, `FloatMathTest`, `FakeThread`, `FakeNode` | Stricter, or the same | Four expected failures must now pass. The fakes' rests and disks are off by default |
