# S619: the next rollout served a stopped restore's backup

A tester, which was a model, found it on release 0.4.0.

**How it showed.** `tarn restore GROUP` was stopped after its first member. The next `tarn activate GROUP` also served that member's backup, and hid a saved write.

**Cause.** A restore's pushes looked like any held push.

**Fix.** They are marked. `GroupAdmin` doesn't choose them, the rules release them only in all members together, and deleting the group aborts them.

**Test.** `GroupRulesTest.aRestoreIsServedInAllMembersOrInNone`.

**Cost.** One field, from control format 5 on.
