# S29: a restore changed which event times count

**Found by** a tester, a model: one that tested the operator's tools of 25da43d9.

**How it showed.** With `--rewind`, an addition from the outage's backlog was never read. Without, a late one counted twice.

**Cause.** The export didn't carry its version's `events_from_ms`, so the restoring push took the rewind's, or none.

**Fix.** The file carries it, beside its time (S28).

**Cost.** None.

**Test.** `BackupIT.aRestoredVersionKeepsItsEventTimesAndRefusesAnOlderPush`.

**Rerun.** Its script no longer shows it, in one run without its variants.
