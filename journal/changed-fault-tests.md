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
