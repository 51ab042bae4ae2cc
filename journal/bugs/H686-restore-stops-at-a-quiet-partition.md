# H686: after a restore, `ingest` stopped at a quiet partition whose last message had expired

**Found.** A testing model found it in release 0.4.0, with `restore_stops_at_a_quiet_partition.py`. The backup had that message.

**Cause.** A mark named a message that might have counted in part, so the feed began by reading it again.

**Fix.** A passing mark names the next offset. It is shorter than the mark of any write of that message, and so lies before them.

**Test.** `ResumedFeedsIT.aBackupKnowsOfAMovedGroupAndNeedsNoMessageThatItHas`.

**Cost.** None. A backup of 0.4.0 still needs that message.
