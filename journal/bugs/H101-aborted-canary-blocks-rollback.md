# H101: over versions of 0.1.0, an aborted canary made a plain rollback refuse

**Found by** a tester, a model.

**How it showed.** After two pushes on 0.1.0, the upgrade and an aborted canary, `rollback` said that no earlier base was kept. `--to 1` worked.

**Cause.** A version of format 1 names no previous push, which is found by the number before its own. The end of a trial gives it a new number.

**Fix.** It names that push as it is renumbered, by the rule that an accepted loss already had.

**Limits.** Only in format 3, since all nodes must fold earlier records as 0.2.0 does. After a trial that ended in format 2, it still takes `--to`.

**Cost.** None.

**Test.** `ControlFoldTest.anAbortedCanaryLeavesAVersionOfTheFirstFormatItsWayBack`, whose case of format 3 failed before.

**Rerun.** Its script no longer shows it, in one run.
