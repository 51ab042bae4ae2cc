# W640: after a restore into a new dataset, `ingest` counted the backup again

**Found.** A testing model found it in release 0.4.0, with `restore_replays_a_topic_that_the_backup_has.py`. All 100 sums doubled.

**Cause.** A feed's name has its consumer group, and the default group has the dataset's id. A feed that the backup didn't name was taken to have sent nothing.

**Fix.** A feed records its source, which is the topic's identity and the rules for its rows. A restored feed is unclaimed until a group commits in its epoch, and until then `FeedIdentity` passes it to a group with the same source.
A topic of the same name that can't be matched stops the command. `Rounds` starts a restored feed from the marks alone, with or without a note. A feed of 0.4.0 has no source, and is matched through the topic's default groups.
The group stayed in the name, because two groups may read one topic by different rules.

**Test.** `ResumedFeedsIT.anotherGroupGoesOnFromTheBackupWhetherItBeganBeforeTheRestoreOrAfter`.

**Cost.** New fields of `Feed`. A `tarn restore` of 0.4.0 can no longer take feeds back. A group that was moved with Kafka's tools and hasn't run since the restore is refused, since the move may be older than the restore.
