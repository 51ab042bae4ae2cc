# Review of the cures of 0.6.0

A model that wrote none of the changes compared the tests with those of release 0.5.0 (6cc9115c). It asked whether each changed fault test is as strict as before, and whether the
nine [limits](limits.md) are sound. **It only read.** It built nothing and ran no test or script, so no verdict here says that a test passes.

## Tests that became weaker

| Test | How | State |
|---|---|---|
| `GroupUser` | Among faults, any refusal of a restore's start passes, where none did. Only the refusal after a late hold needs an excuse | Mended: it excuses only that refusal |
| `GrowthTest.eachRowEndsUpInOnePartitionAlsoInAnEmbeddedReader` | The old test demanded more than the manual, which lets a scan throw `UNAVAILABLE`. But the new one lets all 40 first scans fail, though one rewrite replaces the base once. No wrong scan can pass | A mend was read, and landed after the review |
| `RollingUpgradeIT`, with kills | Nothing shows that the `ingest` of 0.5.0 saved anything during the upgrade, since the new one catches up before the sums are compared. The sums are still exact | Mended: it must save after the lost region is back |
| `ErasureModelIT` | Pushes, patches and writes now confirm any check, where a refusal failed the test. Only the push of an export did so before. Its checks of rows and files are the same | Mended |
| `SlowRestoreIT.itStopsIfItsDatasetJoinsAGroupOrIsMadeAnew` | It takes any `TarnException`, where the message had to name the dataset | Mended |
| `AsOfIT`, for `OvertakenInputIT` | It lacks two cases whose harm is still possible: an old patch after an undated push from a machine with a slow clock, and one beside an undated push that is still being written. By its code, the rule covers both | A mend was read, and landed after the review |
| `trials/bugs/S10-raised-cut.py` | It passes without reading a key if each second push is refused. The original demanded that push | A mend was read, and landed after the review |

## Tests that are as strict

- **`ChaosIT`, region and node.** It allows the same two outcomes, and a push as of the present time needs the same proof as `now` did. The checker gives a cut by time a wider window than it gave `now`. A cut can't be taken in that state, and its refusal says so.
- **`UserGuards`.** The manual of 0.5.0 already said that a backup with more than plain rows makes its dataset count as streamed. The test demands the refusal then, and its absence otherwise. It also has a new guard.
- **`OutagesIT` and `MonitoringIT`.** Only their set-ups changed: a run number, a file's time, and a first record in the stream. The file's time was read before it had landed.
- **`RightsTableIT`.** The new calls have rows. `check_in` is now open to an administrator of everything, which is a change of the product, and the table states it exactly.
- **`SecurityIT`.** It has new options and renamed messages. Its case of a large Redis command failed, and the gateway was changed instead of the test.
- **`WriteRerunIT`.** The outage and its timing are the same. A pipe can no longer append, so a pipe of puts shows the order, and a file shows the rerun.
- **`SlowRestoreIT`,** but for the row above. It acts after the announced cut, and its expected failure is now an assertion. Its cases of the second cut are rightly gone, and `RestoreStagesTest` has the overtaken restore.
- **`RollingUpgradeIT`,** but for the row above, **`StoredReleasesIT` and `SecureUpgradeIT`.** The faults and sums are the same, and format 5 and the renewal are added. Old feeds now meet only the case with kills, and new feeds only the orderly one.
- **The simulation.** `Pusher`, `Quiet`, `UserVersions`, `JudgedDataset`, `UserRollouts`, `MissedRestoreTest` and the scripted tests take a fresh cut for `now`, with the same seeds and limits. That changes which schedules a seed draws. `Oracle` and `Judge` only gained counts. `EmptyRewritesTest` accepts a refusal but no wrong value.
- **`lab/verify`.** `RecordedPush` gives the checker a narrower window. `TimedTraffic` has a renamed option.
- **`lab/log-faults`.** `StrangersIT` and `FullDiskIT` demand more, and `OldDiskIT` has a new name for one case.
- **`lab/check`.** Compared token by token, its rules differ only in lacking ages. Its two planted cuts lie 2 s outside their windows, which is no easier to see than before.
- **The runner and `scripts/test-plan.txt`.** Every class still runs, and the three timed jobs keep their cores. Classes that share a cluster at once can't reach its nodes. The end-to-end tests' own JVMs no longer use the optimising compiler.
- **`RestoreIT`, `BackupIT`, `OpenLoadsIT`, `AwkwardRestoresIT`, `FeedModelIT`, `NumberedRunsIT`, `ErasureIT`, `InheritedErasuresIT`, `RedisClientsIT`, `OldGatewayTest`, `CutsTest` and `DoubtfulCutsTest`.** `NumberedRunsIT` kills a smaller file under a quota, so the kill can no longer come too late.
- **`RedisCountsIT`, for `RedisCountsTest`.** It races real writers where the old test placed them, and the oracle judges counts under faults.
- **Later changes.** `FileRunTest`, `NumberedRunsIT`, `RemadeDatasetsIT`, `LimitsTest` and `TlsCloseTest` only demand more. `lab/check/features.py` now confirms a run that would shut earlier ones out, whenever that is refused and not only after a loss. Its sums are judged as before.
- **The fan-out shapes.** The three new ones only add. The old ones now go through a push, which is harder, but hold 33,000 keys in place of 100,000. So their figures can't be compared with those of 0.5.0.
- **Stand-ins for scripts.** Those for H1507, S1501 and W1504 demand more. Those for S1502, H698, S602, W641 and S609, and the two wrappers, keep their verdicts. `tls_close_behind_a_pipeline.py` is a further variant.

`TestCluster.tarn` takes a cut again, up to five times, at any refusal that begins "The cut was taken before". That is wider than its stated reason, a checkpoint. It hides no wrong answer, but it would hide a false refusal that comes only now and then.

## Tests that are rightly gone

| With | Tests |
|---|---|
| An existing Kafka as the log | `ExistingKafkaIT`, `StockBrokersIT`, `KafkaRequirementsTest`, and cases of `ReadPositionTest`, `LogClockTest`, `CutsTest` and `LostRecordsTest` |
| Programs of 0.4.0 | `OldSendersTest`, `OldErasureCallsTest`, and cases of `OldReadersTest`, `OriginsTest`, `PatchDeletesTest`, `GroupRulesTest` and `WriteOrderTest` |
| The ids of 0.3.0's batches | Cases of `MergingFeedsIT`, `SparkStreamIT` and `TopicFeedTest` |
| `now`, ages and rewinds | `CutTest`, most of `OvertakenInputIT`, and cases of `ChecksIT` and `OpenLoadsIT` |
| Unnamed inputs | `RerunTest`, `UnnamedInputTest`, `UnnamedInputsIT` and `FileFeedTest` |
| Guessing a topic's other writers | `OnlyWritersTest`, `SilentWritersTest`, and three cases of `LateTombstonesIT` |

## The nine limits

| Limit | The argument | The test | The sentence |
|---|---|---|---|
| S617 | Sound | Shows the harm over Redis and HTTP, and that a deadline stops it | True and plain |
| S930 | Sound only as a trade: an exact rule exists, and the entry says so. The outcome is linearizable | Asserts the stamp's grace and its bound. No write is appended, and no client is killed | It understated the limit, and is corrected. The grace covers all keys of a client that has met another writer at any key in the last 10 minutes |
| W664 | Sound | Asserts the cut on both sides of the error. It reads no row, as the expected failure did | True |
| O6 | Sound | Shows the hidden write, with a later time standing in for two wrong clocks | True, to within the second by which the clocks may differ |
| W662 | Sound | Shows both outcomes for text and a marked folder, but not for Avro | True and plain |
| S1273 | Sound | Shows the key in a dataset that wasn't named, and its absence in those that were | True, but too long to be plain |
| W520 | Sound | Shows exactly one more count, on a new backup without its ids | True and plain |
| S634 | Sound | Shows a paused reader, but not one that is cut off | It omitted that a reader which never runs again keeps the rows, and is corrected |
| H1181 | Sound | Shows that a killed node loses nothing. Nothing tests that the node ends | It omitted systems other than Linux, and is corrected |

None of the eight promises is weaker than in 0.5.0, and no sentence that their page had then is weaker. Two guarantees of the guides are weaker, and both were decided:

- A restore keeps the writes from its cut on, and no longer those from its start. The page of promises now says so.
- A push no longer stops over tombstones that a feed has placed by their timestamps.

## S1605 is no limit

[S1605](bugs/S1605-resent-messages-land-on-later-writes.md) was declared a limit during this review. After a restore, a resent put replaces a newer saved write, and a resent addition counts again over a patch that has it. Release 0.5.0 does the same.

Its test asserted that behaviour, and its sentence was true. But its entry showed no two runs with the same bytes, and only said that two cures were weighed and not built. Tarn knows each feed's marks from before the restore, so it can tell
a resent message from a new one. It could at least refuse a patch until an `ingest` is back at those marks. **The review counts S1605 as an open bug that gives a wrong answer.** It is now listed as one, and its test is an expected failure.

## False statements in the documents

| Where | What is wrong | State |
|---|---|---|
| Changelog | Numbered parts can still go live without the last one, if the folder is marked | Corrected |
| Changelog, backups | A backup of 0.5.0 or earlier is read whole before the cut, so streamed writes of that time are discarded | Corrected |
| Changelog, upgrades | Jobs are changed before the command is upgraded, but the command of 0.5.0 rejects `--confirm=empty-patch` and `erase --only` | Corrected |
| Changelog, upgrades | Format 6 comes by itself and refuses the push jobs of 0.5.0, which the steps upgrade only afterward | Corrected |
| Changelog | `tarn feeds NAME --forget` takes one feed's name, and doesn't remove all unnamed ones | Corrected |

When the review ended, an independent test still showed S1601 with a backup of 0.5.0, and its fix landed only afterward.

## What wasn't read

The new tests were read only where they replace old ones, so `RestoreUser`, `RestoreSchedulesTest`, `RestoreRulesTest` and `UpgradeTest` weren't. Of most unit tests, and of `ChecksIT`, only the names of the removed cases were compared.
The other changes in `lab/bench` and the checker's stored record weren't read. The product was read only as far as a verdict needed it. In the page on upgrades, the sections on 0.4.0 and earlier weren't checked against the code, and in the
guide to backups, those on pushing a backup, Avro and JSON Lines weren't.

## `ErasureModelIT` lets its feed go

A model that had not written the change in `0b983e9b` read it. After each step, the test says `--caught-up` for an awaited feed, and waits until the dataset is open.

**It is as strict about erasures as before.** It draws no further random number, so the seed gives the same steps. No comparison, search of files or time limit has changed, and the model never sent a run again.

It had become more lenient in one way: a step that wrongly closed the dataset would have been excused. Now only a restore and a loss release the feed. It compares only once the dataset is open, so it says nothing of reads while that is closed. `RestoreUser` judges those, but without erasures.
