# H50: a log node without a vote lost the quorum once its voters were replaced

**Found by** a tester, a model, that tried to break the fix of H1.

**How it showed.** After all three voters had been replaced, a restart of the quorum's leader left a running node without a vote
fenced, until a later election.

**Cause.** A leader that resigns tells of the next epoch before that has a leader. Such a node then asks only the voters of its start.
Tarn passes it the new leader's announcement, but did so only for a higher epoch.

**Fix.** It does so too when the epoch is the same and the node knows no leader.

**Cost.** None.

**Test.** `ChangingMembersTest` checks only that condition. The tester's script no longer
shows it.

**Without the fix.** That test failed. No test of real nodes shows the bug.
