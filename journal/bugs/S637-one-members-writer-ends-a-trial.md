# S637: a writer of one member could end the group's trial

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A user with the write right on one member ran `tarn abort GROUP`, which discarded the other member's push.

**Cause.** The client sent an abort for one member, so only that member's right was checked.

**Fix.** The command names all members, and needs the right on each. The rules refuse an abort by one member's name that would end the group's trial, unless a controller sends it, and only a node may send a command in a controller's term. The gateway checks its caller on every member.

**Test.** `GroupRulesTest.onlyACommandThatNamesAllMembersEndsTheirTrial` and `RightsTest.endingAGroupsTrialNeedsTheWriteRightOnEveryMember`.

**Cost.** From control format 5 on, a program of 0.4.0 can't end a group's trial.
