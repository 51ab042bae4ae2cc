# W103: after the upgrade from 0.1.0, an expired key went back to an older value

**Found by** a tester, a model.

**How it showed.** On 0.1.0 a key with a time to live was set to 1, checkpointed, and set to 2, and the stores were compacted. After the upgrade it didn't expire,
but read 1 for good, also in a session that had read 2.

**Cause.** [W20](W20-upgrade-revives-expired-values.md)'s fix needs the set that the checkpoint copied. 0.1.0 drops a set whose fields are set again. Stores were fetched
again for that only if the dataset had several schemas.

**Fix.** They are also fetched again if the dataset has a time to live, sets, and a checkpoint of format 1.

**Cost.** The time of that fetch, once.

**Test.** `RefetchTest.butNotIfItsSetsExpireOverACheckpointOfTheFirstRelease`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
