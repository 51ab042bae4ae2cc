# H115: a server passes its memory limit

**Open. Found by** a tester, a model, with data of real size.

**How it shows.** A server with a limit of 2,048 MiB held 2,224 MiB after 22 million streamed keys, and 2,708 MiB during `tarn verify`. With 100 million keys, an automatic
checkpoint took a server from 3.6 to 6.8 GB. Each figure is one run. A container would have been killed, and `verify` does this on all replicas at once.

**Causes.** Each snapshot copies its stream's whole index, in `StreamTable.copy`. `MemoryKeeper` doesn't count the copy, and has given all spare memory to the cache.
And the C library keeps outgrown index tables after they are freed: with `MALLOC_MMAP_THRESHOLD_=131072` the first two figures were 1,772 and 2,435 MiB.

**Proposed cure, not tried.** Take large blocks from `mmap`, and make snapshots wait for a reserved budget. An index of small tables could copy each only when it changes.

**Test.** `StreamBoundsTest.aSnapshotsMemoryIsCounted` is expected to fail. Counting is needed but not enough, since the cache must shrink before the copy is made.
The second cause has no test, as it depends on the C library's state.
