# W1381: one Redis token and an MGET of a group made another region's gateway read the canary

**Found by** a tester, a model, who tried to break the fix of [W901](W901-token-spreads-a-canary.md).

**How it showed.** A connection gave one member's token from the canary's region, and read two members in one `MGET`. Then 20 of 20 new connections read the other member's canary.

**Cause.** A version isn't shared if a token led to it, but each session knew only its own dataset's token.

**Fix.** When one member's token has led a group's read to a version, all members' sessions note that. So the connection's later reads of those members don't share the version either.

**Cost.** None.

**Test.** `TogetherTest.aVersionThatOneMembersTokenLedToIsSharedForNone`.

**Rerun.** The tester's script showed it before the fix, and not after, in one run each.
