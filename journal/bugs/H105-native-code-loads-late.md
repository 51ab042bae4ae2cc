# H105: without a usable temporary folder, one put stopped its partition

**Found by** a tester, a model, who tried other systems' public bug reports on release 0.3.0.

**How it showed.** Servers with an unusable `java.io.tmpdir` became ready and served a push. A put of 300 bytes then stopped its
partition in all regions, and `tarn status DATASET` showed nothing. An application in that state failed every read of such a value.

**Cause.** zstd's library unpacks itself into the temporary folder on first use, and writers compress only values of 256 bytes or more.
Netty fell back on Java without a word, so nothing failed earlier. The servers did report the trouble, but only the overview listed it.

**Fix.** `NativeLibraries` loads zstd before a command runs, and before any transport is made, which covers every client. It takes the
first folder in which that works: the temporary one, a node's own, or `/dev/shm`. Netty, Snappy and Brotli are pointed at the same folder.
With none, the start is refused. `tarn status DATASET` lists that dataset's troubles.

| Option | Why not |
|---|---|
| A decoder in Java as a fallback | A second decoder for every stored value, which would also need the pushes' dictionaries. Not built |
| Unpacked libraries in `lib/` | It helps no application, and ties the archive to its platforms |
| Load from a `memfd`, which needs no folder | The clients run on Java 17, which can't make that call, and Netty needs a folder all the same |
| Only refuse | Servers and log nodes have a folder that they can write, so they needn't be refused |

**The status.** A region reported only its first 20 troubles, so a dataset's could be missing. It now adds each dataset's worst (`ShortagesTest.manyTroublesOfOneDatasetHideNoOthers`).

**Rerun.** Neither script shows it, in one run of each. Both made the temporary folder unusable, and left the root writable.

**Test.** `ReadOnlyRootTest`, which failed before, and the dataset's status in `ServerDiskIT`.
