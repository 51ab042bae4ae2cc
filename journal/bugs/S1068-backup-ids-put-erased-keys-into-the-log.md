# S1068: a backup's write ids put erased keys into the log

A model found it by reading the change that gave backups their ids, and the test below showed it. No release has it.

**Cause.** A restore left out only the ids of keys that the target had erased, and not those that the exported dataset had.

**Fix.** The ids of both datasets' erased keys are left out.

**Test.** `BackupIdsIT.theIdsOfAKeyThatTheSourceHasErasedStayOutOfTheLog`.

**Cost.** None.
