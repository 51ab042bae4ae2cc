# S619: the next rollout served a stopped restore's backup

A tester, which was a model, found it on release 0.4.0.

**How it showed.** `tarn restore GROUP` was stopped after its first member. The next `tarn activate GROUP` also served that member's backup, and hid a saved write.

**Cause.** A restore's pushes looked like any held push.

**Fix.** They are marked. `GroupAdmin` doesn't choose them, the rules release them only in all members together, and deleting the group aborts them.

**Test.** `GroupRulesTest.aRestoreIsServedInAllMembersOrInNone`.

**Cost.** One field, from control format 5 on.

## Commands of 0.4.0

They don't mark a restore's pushes, so the bug stayed for them. The cluster now refuses their push of an export to a member unless it names a time or a cut,
which a restore never does. It also refuses their activation of marked pushes. A backup that was held before the upgrade counts as a restore's.

**Tests.** `GroupRulesTest.aProgramOfTheLastReleaseNeitherBeginsNorServesARestore` and `noRolloutServesWhatARestoreLeftBeforeTheUpgrade`, which both failed before.

**Cost.** `tarn push` of 0.4.0 is refused too if it loads an export into a member with no `--as-of`, or with `now`. A backup that is held in one member through the upgrade must be pushed again.
