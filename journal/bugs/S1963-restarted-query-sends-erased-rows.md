# S1963: a Spark query that had stopped at an erased key sent it once the export was gone

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The operator deleted or cleaned the export, and the restarted query sent the stored row.

**Cause.** The batch was stored before the check, and the check read the files as they were by then.

**Fix.** The notes of [S1960](S1960-query-state-serves-erased-keys.md) last as long as the stored rows. Rows that fail the check as they are stored are deleted.

**Test.** That bug's test.

**On real processes.** Its script no longer shows it in either of the modes that had. The control wasn't rerun.
