# W671: after a restore, `ingest --id` counted a repeat that it had ignored

**Found.** A testing model found it in release 0.4.0, with `restore_forgets_feeds_ids.py`. Three events read 4.

**Cause.** `FeedIds` scopes ids by the epoch, and a restore continues one reading of the topic in a new epoch.

**Fix.** A restored epoch keeps the scope that the feed had in the backup.

**Test.** `ResumedFeedsIT.anEventWhoseCopiesLieOnBothSidesOfABackupCountsOnce`.

**Cost.** None.
