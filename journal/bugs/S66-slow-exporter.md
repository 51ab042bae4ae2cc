# S66: an exporter's slow clock let an older push undo restored writes

**Found by** a tester, a model.

**How it showed.** A backup was made on a machine that was an hour behind, and restored. A push as of 10 minutes before the last writes was accepted. A put was undone, and a deleted key was back.

**Cause.** [S28](S28-push-after-restore.md) dated an export by its machine's clock, even while the log's answered.

**Fix.** It takes the latest of that clock and the log nodes'. It also takes the time of the last record that a replica has read, for when no log node answers.

**Options.** The log's clock alone would spare a fast machine's backup the refusal of later pushes. But that refusal loses nothing, and the log's clock can be behind too.

**Cost.** None, as the export asked the log nodes already.

**Test.** `BackupIT.aBackupFromAMachineWithASlowClockStillRefusesAnOlderPush`, which fails without the fix.

**Rerun.** Its script no longer shows it.
