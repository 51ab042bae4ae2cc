# Nine limits of the design

Release 0.5.0 listed these among its bugs. Each is now a sentence on the [page of promises](../docs/concepts/promises.md#what-is-not-promised), with a test of the stated behaviour in place of an expected failure.
The usual argument shows two runs that need opposite answers, and that give Tarn the same bytes. Each entry also says what would have ended the limit, and why that is worse.

## S617: a late write without a deadline

In one run B saves a key, and then A sends a write and waits. In the other A sends first and gives up, a proxy holds its bytes and its close, B saves, and the proxy delivers. The gateway gets the same bytes at the same times, and must save A's write in the first run.
A's write was never answered, so taking effect later is linearizable, and any store behind that proxy does the same. Refusing every write without a deadline is exact, but ends Redis's writes and plain `curl`.

- **Way round.** `Tarn-Deadline`, which the Python client sends, or `--order-by`.
- **Test.** `LateChangesTest.aWriteThatAProxyHeldLandsOnANewerOneUnlessItHasADeadline`. [Entry](bugs/S617-late-request-through-a-proxy.md).

## S930: a killed Java client's last write

A far client writes a key that a near one changes all the time. Whether the far client lives or was killed just after sending, the leader has the same bytes when its attempt arrives. If it always puts the attempt off, a living client never saves.
This argument is weaker than the others, since an exact rule exists: hold near writes back during the flight. It was built, and made healthy regions wait for a slow one, which failed two fault tests of other promises. The write was never answered, so the outcome is linearizable.

- **Way round.** Close the client, or wait 3 s before writing its keys.
- **Test.** `AttemptsTest.onBusyKeysAKilledClientsLastAttemptPassesANewerWriteOnlyWhileItIsPrompt`. [Entry](bugs/S930-closed-client-insists.md).

## W664: a put just before the as-of time

A put that is stamped within the clocks' error may have come before the time or after it, and both leave the same log. Hiding it could lose a saved write. Keeping it gives what the same put a moment later would give.
Refusing such pushes was tried, and stopped three of ten correct ones at 1,000 puts a second.

- **Way round.** A cut.
- **Tests.** `DoubtfulCutsTest.aPutFromJustBeforeTheTimeLiesBelowTheCutUnlessItIsWithinTheClocksError` and `theCutIsASecondEarlyWhereNoLogNodeCanSayMore`. [Entry](bugs/W664-early-cut-hides-a-pushed-row.md).

## O6: clocks that are wrong alike after every machine has restarted

No monotonic clock spans such an outage, so wall clocks that are 40 s behind read just as an outage that was 40 s shorter. The pusher's clock is the last witness, and a push by time is aborted if that disagrees. If it is wrong alike, nothing is left to ask.
An operator's confirmation would refuse pushes after every ordinary power cut.

- **Way round.** A cut.
- **Test.** The end of `UnmeasuredOutageIT`. [Entry](bugs/O6-clocks-wrong-at-a-restart.md).

## W662: input that has lost its end

Text that is cut at a line, or a marked folder without its last part, is byte for byte a smaller whole input, and tables may shrink. Only the job's own count can tell. If every push needed one, users would take it from the cut file with `wc -l`.
The safer default is built: numbered parts need a marker or a count in every push and patch.

- **Way round.** `--expect-rows`.
- **Tests.** `AsOfIT.onlyTheJobsCountShowsThatTextOrAMarkedFolderLacksItsEnd`, and `numberedPartsNeedAMarkerOrACountInAFirstPushAndInAPatch` for the default. [Entry](bugs/W662-cut-input-goes-live.md).

## S1273: an erased key in a copy

Rows that went through Spark's `checkpoint()`, a lake or any program name no export. They equal the rows of an unrelated job whose key 7 is an item, and which must keep it. Taking all such rows for an export's was tried, and refused a correct job.
A dataset drops its own erased keys whatever their source, so only another dataset is affected. Likewise, an export can't tell another cluster of an erasure that came after it.
The safer default is built: `tarn erase` lists the datasets with the same key columns, and needs a choice. That doesn't cover a dataset which is created later, or whose columns have other names.

- **Way round.** `--also`, `--take-over`, or the saved ledger.
- **Tests.** `SparkExportsIT.anExportBehindACheckpointLosesAnErasedKeyInEachDatasetThatTheErasureNamed`, `InheritedErasuresIT.anotherClusterLearnsOfAnErasureAfterTheExportOnlyFromTheSavedLedger`, and `SameKeysIT` for the default. [Entry](bugs/S1273-export-behind-an-rdd.md).

## W520: a retry after the restore of an old backup

A backup from before 0.5.0 never recorded which ids its rows have. The stream that had them may be gone, or be another dataset's, so a retry looks like a new write. Refusing such a backup would hurt most in a disaster.

- **Way round.** A new backup, which is a step of the upgrade.
- **Test.** `SlowRestoreIT.aRetryCountsOnceMoreAfterABackupWithoutIds`. [Entry](bugs/W520-retries-across-a-restore.md).

## S634: a paused embedded reader's files

Nothing can delete files in a folder whose process doesn't run. To the cluster, a paused reader looks like one that went with its container. Waiting for it would block every purge for good, and any timeout is wrong for a longer pause.
A list of readers would let any user with the read right block purges.

- **Way round.** Delete the folders of readers that won't run again.
- **Test.** `PurgesTest.aReaderThatWasPausedThroughAPurgeDeletesItsOlderFiles`, in which the purge ends, the file stays, and the resumed reader deletes it. [Entry](bugs/S634-purged-while-a-later-write-is-in-the-log.md).

## H1181: a full disk before Linux 5.11

Kafka can't be stopped cleanly after a failed write, so the node starts its program again in place. That needs `close_range` with `CLOSE_RANGE_CLOEXEC`, from Linux 5.11 on. Elsewhere it halts, which to the disk and the other nodes is a crash. Nothing is lost, and a supervisor does what the node would have done.

- **Way round.** A supervisor, or a newer kernel.
- **Test.** `FullDiskIT.aNodeThatEndsOnADiskThatStaysFullLosesNothingAndGoesOnOnceItIsStarted`. It kills the node on the full disk, in place of that halt. No test runs on an older kernel. [Entry](bugs/H1181-full-disk-ends-a-log-node.md).
