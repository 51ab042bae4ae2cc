# W970: an old `--replay-from` began anew in a dataset that was made again

**Found by** a tester, a model.

**How it showed.** The option had stayed in a service's command line. After a pushed backup its messages counted twice, and after the restore of an older backup messages were skipped.

**Cause.** Only the deleted dataset's feed remembered the replay.

**Fix.** A dataset that loads a backup without its marks notes the backup's replays. A replay from after the backup is found in the old consumer group's notes. `OldReplays` refuses both.

**Limits.** A replay from after the backup is not found if the group's offsets are gone, or have since been moved or replayed again. No record of it is left then.

**Cost.** A new replay in a restored dataset lists the topic's groups.

**Test.** `RemadeDatasetsIT.anOldReplayDoesNotBeginAnew`, which failed before the fix.

**Open.** `OpenLoadsIT.aReplayFromAfterTheBackupSkipsNoMessageOnceItsGroupIsGone` shows the limit, and is expected to fail.
