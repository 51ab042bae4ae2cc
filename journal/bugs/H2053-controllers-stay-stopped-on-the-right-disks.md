# H2053: controllers stay stopped after the log is back on its right disks

Open.

**Found by** the tester of [H1891's fix](S1890-late-request-elects-a-copy-without-a-saved-write.md).

**How it showed.** All log nodes were started on old snapshots, and then on their right disks. The halted replicas went on with the right sums. The controllers stayed stopped, and every write failed, in 2 runs of 2. Nothing was lost.

**Cause.** A controller that finds the control log cut short doesn't look again, as a replica now does.

**What helps.** The tester restarted the controllers, and writes were saved within 3 s. The runbook now has that step. No fix was tried.

**Test.** `IdentityTest.controllersGoOnOnceTheLogHasItsEndAgain` is expected to fail.
