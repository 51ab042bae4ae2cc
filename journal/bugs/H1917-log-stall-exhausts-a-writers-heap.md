# H1917: a stall of the log exhausted a writer's heap

**Found by** a tester, a model.

**How it showed.** A program with 256 MiB wrote 15 MB a second. In a stall of 10 s its heap was full before any write was refused.

**Cause.** The queue allowed 128 MiB whatever the heap. It counted a write's encoded size, but also kept the caller's original, and some thirty objects for each batch.

**Fix.** A batch lets go of its encoder once it is encoded. Each batch counts for 1 KiB more. The waiting writes get a twelfth of the heap, and the sent ones as much, between 16 and 64 MiB.

**Cost.** A client with under 768 MiB of heap refuses writes sooner in a stall. A write that waits while its dataset is deleted and made again now fails, as gathered writes did already.

**What remains.** A batch that can't be encoded yet, because the client lacks the state or a schema, still counts for 4 KiB whatever its size.

**Test.** `WriteOverloadTest.aStallKeepsNoMoreThanTheQueueCounts`.

**Rerun.** Its script and the variant with sessions no longer show it, and the control passes, in one run each. The test failed on the old code.
