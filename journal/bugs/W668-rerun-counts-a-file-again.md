# W668: a rerun of `write --feed` counted its file again after a lost log or an accepted loss

**Found.** A testing model found it in release 0.4.0, with `lost_log_runbook_counts_a_file_again.py` and `accepted_loss_counts_a_file_again.py`. Sums of 1 read 2.

**Cause.** The runbook loaded the backup with `tarn push`, which left its feeds behind. After an accepted loss, the rerun never asked whether its marks were still there.

**Fix.** The runbook uses `tarn restore`. A backup of another dataset that is loaded without its marks registers its inputs with lost marks, so that a rerun is refused. The fix of [S620](S620-loss-replays-old-puts.md) covers the accepted loss.

**Test.** `ResumedFeedsIT.anInputOfABackupThatIsLoadedWithoutItsMarksDoesNotCountAgain` and `feedsWhoseMarksAreLostStopUntilARestoreOrAReplay`.

**Cost.** A backup that is held and aborted leaves those names in `tarn feeds`.
