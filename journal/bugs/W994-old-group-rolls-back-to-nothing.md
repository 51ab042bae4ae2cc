# W994: a plain rollback emptied a group that 0.4.0 had rolled out

A tester, which was a model, found it in the fix of W652.

**How it showed.** After the upgrade, `tarn rollback GROUP` undid the first rollout, and every key was absent.

**Cause.** That fix only left the way back out of new versions.

**Fix.** The record that starts format 5 takes it out of the stored ones.

**Test.** `GroupRulesTest.norDoesAPlainRollbackEmptyAGroupThatTheLastReleaseRolledOut`, which failed before.

**Cost.** None.
