# S28: after a restore, the next nightly push dropped saved writes

**Found by** a tester, a model: one that tested the operator's tools of 25da43d9.

**How it showed.** Two puts were gone and a deleted key was back, after a push as of a time before them.

**Cause.** The restore moved the streamed writes into a base that was dated 1970, so any older push passed.

**Fix.** An Avro export notes when it was made. From control format 3 on, its push into a dataset without streamed writes is as of
then, and an older push is refused.

**Options.** `--as-of now` in the runbook would rest on the operator, and lose the event times (S29). With the log lost, the only
clock is that of the exporting machine. An export of an earlier release has no time.

**Cost.** None.

**Test.** `BackupIT.aRestoredVersionKeepsItsEventTimesAndRefusesAnOlderPush`.

**Rerun.** Its script no longer shows it, in one run without its variants.
