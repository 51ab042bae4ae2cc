# H5: a retired voter kept its vote

**Found by** a tester, a model.

**How it showed.** A region's first log node was retired and stopped. The next lost region stopped all writes.

**Cause.** Its successor could vote only after a restart, which nothing asked for, and the change read as done meanwhile.

**Fix.** The quorum's leader moves the vote while both run, as in H1, and wrong voters count as a change under way, as in H3.

**Options.** Taking the old vote first would leave two voters, of which neither may be lost.

**Cost.** As in H1.

**Test.** `LostDuringChangeIT`, `VotePlanTest`. The tester's script no longer shows it.

**Without the fix.** With a leader that moves no vote, `LostDuringChangeIT` failed, as the change never ended.
