# W28: verify passed without the replicas that it couldn't reach

**Found by** a tester, a model.

**How it showed.** "2 replicas agree" for two partitions, with two regions unreachable.

**Cause.** Servers that didn't answer the first question were dropped.

**Fix.** Those that the state has as up are named as unchecked. `AdminTest` had asserted the bug, with a silent server that was
up; that server is now down in the state too.

**Cost.** `verify` fails in the seconds between a server's death and its being marked down.

**Test.** `AdminAnswersTest.verifyNamesTheLiveServersThatItCantReach`.

**Rerun.** Its script no longer shows it, in one run without its variants.
