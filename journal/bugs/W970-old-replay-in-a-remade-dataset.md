# W970: an old `--replay-from` began anew in a dataset that was made again

**Found by** a tester, a model.

**How it showed.** The option had stayed in a service's command line. After a pushed backup its messages counted twice, and after the restore of an older backup messages were skipped.

**Cause.** Only the deleted dataset's feed remembered the replay.

**Fix.** A dataset that loads a backup without its marks notes the backup's replays. A replay from after the backup may have left no record: the first fix looked in the old group's notes, and missed it once that group was gone.
So `OldReplays` now stops at any new replay while another dataset's export is served, unless the feed has yet to run and the offsets are those at which [the export ends](W107-feed-starts-within-a-restore.md).

**Cost.** Any other replay in such a dataset takes one run that stops, and one with `--confirm=earlier-dataset`.

**Test.** `RemadeDatasetsIT.anOldReplayDoesNotBeginAnew` and `aReplayFromAfterTheBackupSkipsNoMessageOnceItsGroupIsGone`. The latter was an expected failure, and now demands the refusal, its exit status and the right sum on the safe way on.
