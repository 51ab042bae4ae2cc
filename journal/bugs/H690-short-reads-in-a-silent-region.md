# H690: reads with short timeouts fail as a region falls silent

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. A read waits 1 s before it goes to another region, whatever its timeout.

**Open.** No fix has been tried.

**Test.** `OutagesIT.aShortReadGoesToAnotherRegion`, which is expected to fail.
