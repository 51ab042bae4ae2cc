# W1966: a Feast process read its write, and ten seconds later the older row

**Found by** a tester, a model, on release 0.6.0, with a region that missed a write and then heard from nobody.

**Cause.** The store dropped its session 10 s after a write, as if every replica had the write by then.

**Fix.** The session lasts as long as the process. It is given up only when a gateway refuses it for good, after the dataset was made again or a loss was accepted.
Dropping it once an answer's lag covers the write was not enough, since the next answer may come from another replica.

**Test.** `test_a_process_reads_its_write_however_long_a_replica_lags` failed before the fix.

**Cost.** A process that has written to a view sends its token with each read of that view, and can get `SESSION_AHEAD` in a region that lacks the write.

**On real processes** the tester's script showed the bug. After the fix, the script and its control passed.
