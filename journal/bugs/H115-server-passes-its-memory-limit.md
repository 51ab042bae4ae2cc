# H115: a server passed its memory limit

**Found by** a tester, a model, with data of real size.

**How it showed.** A server with a limit of 2,048 MiB held 2,224 MiB after 22 million streamed keys, and 2,708 MiB during `tarn verify`. With 100 million keys, an automatic
checkpoint took a server from 3.6 to 6.8 GB. Each figure is one run. A container would have been killed, and `verify` does this on all replicas at once.

The cache took all memory that was not counted, so each thing that was left out broke the limit.

| Left out | Cure |
|---|---|
| Each snapshot's copy of its stream's whole index | A snapshot [saves only the slots that change](../split-index.md), and those are counted |
| Outgrown index tables, which the C library kept after they were freed | Blocks over 128 KiB come from `mmap` |
| The tables of bases being sealed, up to half the heap's size at once | They get an eighth, which fits in the reserve. Larger ones are built in their files |
| A heap sized from the machine's memory, whatever the server's limit | The launcher sizes it from the limit |
| Anything else, such as network buffers and the compiler's memory | Four times a second the cache gives way to the process's `RssAnon`, which is the kernel's own figure |

Making snapshots wait for a reserved budget was proposed, and not built. A partition's index can be gigabytes, and the reserve would have stood idle.

A burst of more than a sixteenth of the limit within one round can still pass it, and so can indexes once the cache is gone.

**Tests.** `StreamBoundsTest.aSnapshotsMemoryIsCounted`, `StreamIndexTest.aSnapshotTakesMemoryOnlyForTheKeysThatChange` and
`NativeMemoryTest.freedMemoryGoesBackToTheKernel`.
