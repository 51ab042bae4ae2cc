# H36: closed embedded readers stayed on the heap

**Found by** a tester, a model.

**How it showed.** The heap grew with each reader that was opened, read and closed.

**Cause.** Each reading thread kept a group of lookups, and through it the reader.

**Fix.** Embedded reads take a group from the reader's own pool.

**Options.** A weak thread-local would make each thread build a new group after every collection.

**Cost.** Two operations on a shared deque for each embedded read. Not timed.

**Test.** `EmbeddedIT.aClosedReaderFreesItsDirectoryAndItsMemoryEvenIfItIsHeldUp`.

**Rerun.** Its script no longer shows it, in one run without its variants.
