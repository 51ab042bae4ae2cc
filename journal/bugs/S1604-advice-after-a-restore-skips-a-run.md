# S1604: a run that was sent again after a restore shut an earlier one out

**Found by** a tester, a model, before release 0.6.0.

**How it showed.** Runs 2 and 3 passed during a backup. After its restore, run 4 was refused with the advice to write run 3 again. That succeeded, and half the partitions lacked run 2 for good.

**Cause.** Only the manual said that runs must come again in their order. A run moves the marks past all earlier ones.

**Fix.** After a loss or a restore, a run is sent again only if the lowest mark has reached the end of the run before it. The feed stores the number before its highest. For a lower run only its number
less one is certain, so where numbers have gaps the user confirms that it is the next.

**Test.** `FileRunTest.noRunThatIsSentAgainShutsAnEarlierOneOutUnasked` and `NumberedRunsIT.runsThatPassedWhileABackupWasMadeAreCompletedAfterItsRestore`.
