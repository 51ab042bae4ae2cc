# H1937 and H1938: a secure cluster refused a restore's marks and ids as it does writes

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** With a write quota, each restore failed on its backup's ids, and used up the writers' quota (H1937). A dataset that had outgrown its servers refused the restore's marks, though the restore was the cure (H1938). Plain clusters did neither.

**Cause.** Log nodes spared only a user's small heartbeats from the quota, and only the bytes of a cut from a refusal of writes.

**Fix.** Heartbeats from a user with the admin right on the dataset are spared from both. `LogAuthorizer.appendsAdminsNotes` decides that. An admin can lift the quota anyway, and the other checks of a user's records still hold.

**Tests.** `SecurityIT.aDatasetsOwnAdminRestoresItUnderAQuotaAndAfterItsDeletion` and `UserAppendsTest.aDatasetThatRefusesWritesTakesAnAdminsRestore`.

**Cost.** Under a quota, a log node parses the first record of an admin's batch. A user with only the write right who pushes a backup with ids is still held to the quota.

**Runs.** Both scripts showed their bugs on 0.6.0. With the fix they and their controls passed.
