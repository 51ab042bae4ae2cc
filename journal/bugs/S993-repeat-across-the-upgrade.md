# S993: a push that was repeated across the upgrade evicted the good one

A tester, which was a model, found it in the fix of S607.

**How it showed.** Release 0.4.0 pushed good rows and then bad ones, compressed or with an erased key. After the upgrade, a retry of the bad push evicted the good one, and a rollback served the bad rows.

**Cause.** That fix changed how such rows are summed, so the two runs' checksums differed.

**Fix.** A pusher also gives the sum of 0.4.0, which is compared if just one of the two pushes has it. A repeated restore of that release, whose deltas have no checksum, evicts nothing if its rows are the same.

**Test.** `WayBackTest.soIsARepeatOfTheLastReleasesPush`, both of whose cases failed before.

**Cost.** Two more hashes for each compressed row. Across the upgrade, a repeat that also changes `--compress` still counts as another push, as it did in 0.4.0.
