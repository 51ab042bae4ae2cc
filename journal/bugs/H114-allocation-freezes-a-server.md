# H114: a server freezes while it allocates an index or its cache

**Open. Found by** a tester, a model, with data of real size.

**How it shows.** As two partitions grew to 50 million streamed keys each, the longest wait for a safepoint was 4.1 s, and the controller took the server for dead seven times.
Making a cache of 10 GB gave 1.2 s. That machine supplies fresh pages slowly, and on a quiet one the timed reproduction passed.

**Cause.** `Libc.allocateZeroed` fills a whole allocation in one call, in which its thread reaches no safepoint. A collection waits for that thread, and all others wait for
the collection. `StreamIndex.copy` and `BaseIndexer` do the same.

**Proposed cure.** Fill and copy in pieces of 2 MiB, and fault their pages in by `madvise`. In a trial that cut the wait from 880 to 6 ms at 25 million keys, in one run.
An index that grows would still stall its own partition, until it is split into small tables.

**Test.** `LibcTest.aLargeAllocationHoldsUpNoSafepoint` is expected to fail. It asks for safepoints while another thread fills 512 MiB, and tells by that thread's page
faults, not by a clock, whether any falls in the middle. It passes with the trial's change to `Libc`. It doesn't cover the other two places.
