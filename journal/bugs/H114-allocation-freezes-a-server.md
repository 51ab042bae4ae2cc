# H114: a server froze while it allocated an index or its cache

**Found by** a tester, a model, with data of real size.

**How it showed.** As two partitions grew to 50 million streamed keys each, the longest wait for a safepoint was 4.1 s, and the controller took the server for dead seven times.
Making a cache of 10 GB gave 1.2 s. That machine supplies fresh pages slowly, and on a quiet one the timed reproduction passed.

**Cause.** A whole allocation was filled in one call, in which its thread reaches no safepoint. A collection waits for that thread, and all others wait for
the collection. The copy of a stream's index and the table of a base's index did the same.

| Option | Result |
|---|---|
| Fill and copy in pieces of 2 MiB | In a trial the wait fell from 880 to 6 ms at 25 million keys. A growing index would still stall its partition |
| **That, with pages faulted in by `madvise`, and no large blocks at all** | Chosen. Index tables have at most 16 MiB ([the split index](../split-index.md)), and the cache's shards 8 MiB |

A base's table is still one block, but it is faulted in piece by piece.

**Tests.** `NativeMemoryTest.aLargeAllocationHoldsUpNoSafepoint` asks for safepoints while another thread fills 512 MiB, and tells by that thread's page
faults, not by a clock, whether any falls in the middle. `StreamIndexTest` bounds the tables.
