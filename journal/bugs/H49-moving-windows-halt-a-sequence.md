# H49: a sequence with a window for each write halted

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** At 430 writes a second and no fault, 10,285 of 10,914 were refused.

**Cause.** Since W26's fix a write waits for the verdict on one whose window ends earlier. `room()` didn't see that queue, so it
grew until a write missed its window.

**Fix.** `room()` waits for the queue.

**Options.** Sending with the narrower of the two windows would keep the pace, but means encoding the record again.

**Cost.** Such a sequence still saves one write for each round trip and partition.

**Test.** `WriteSequenceTest.thereIsNoRoomWhileWritesWaitForEachOthersWindows`.

**Rerun.** Its script no longer shows it, in one run without its variants.
