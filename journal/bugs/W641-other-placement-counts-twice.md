# W641: a restore with another `--place-by` made a feed count twice

**Found.** A testing model found it in release 0.4.0, with `restore_with_other_placement_counts_twice.py`. Six of 300 keys read 2.

**Cause.** Marks belong to partitions, and the restore compared only the number of those.

**Fix.** `BackupFeeds.rewind` compares the placing columns too, and asks for `--leave-feeds`. The fix of [W668](W668-rerun-counts-a-file-again.md) then refuses the rerun.

**Test.** `ResumedFeedsIT.anInputOfABackupThatIsLoadedWithoutItsMarksDoesNotCountAgain`.

**Cost.** None.
