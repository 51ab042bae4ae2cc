# The local stores

## The problem

A server's reads are judged per core, and popular keys are also the updated ones, so a hit in the stream store has to cost
what a hit in the base does. Any replica must be able to feed any other from any position. Damage must never read as a
value or as "absent". Current figures are in [the manual](../docs/performance.md#larger-than-memory).

## The engine

Prototypes before the design, in million look-ups a second on one thread. They had no stream store or versions.

| Option | 100 B | 1 KB |
|---|--:|--:|
| Value log and hash index, mapped, look-ups interleaved, a CRC32C per record | 9.1 | 4.2 |
| Sparkey | 1.65 | 1.41 |
| RocksDB PlainTable | 0.98 | 0.71 |
| LMDB | 0.66 | 0.68 |
| RocksDB block-based; Venice keeps a RocksDB per version | 0.41 | 0.34 |

We took the first. The product reaches 1.7 at 1 KB, well under its prototype, on a busier machine and not side by side. In a
profile at 256 B, about three quarters of a look-up went to the stages that wait for memory, and 50 to 100 ns to copying and
checking.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Order on disk | Log order, also after compaction, which merges only neighbours. Live feed, catch-up and rebuild are then one read. | Key order, as in an LSM tree: it needs a separate snapshot transfer, whose files change during the copy. |
| What to compact | The segment with the most garbage, once half the store is dead. Segments are an eighth of the live bytes at most. | Oldest first copies cold keys again and again. Rewriting everything needs three times the live bytes. |
| Where to check a value | In a small reused buffer, after copying. The bytes checked are the bytes served, and closing a file needs no reader count. | In the mapping: one copy fewer, but the file can change or close between check and use. |
| Protecting the base's index | A check in every slot, empty ones too. | A checksum of the file misses damage after opening, and makes opening slow. |
| Telling stream keys apart when writing | 101 bits of two hashes, so an overwrite reads no disk. Readers compare the key itself. | Comparing with the old entry costs a page fault for each cold key. |
| The stream index | A `long[]`, rebuilt on opening; the collector frees old tables under lock-free readers. | Off-heap needs its own reclamation. A saved index is a position stored apart from its data. |
| Descriptors | Open the file for each operation. A one-entry chunk takes about 11 µs to apply and 9 µs to read back. | A channel per file: thousands of descriptors, and one interrupt closes it for every thread. |
| Damage found on opening a stream store | Cut back to the last intact chunk, as for a torn tail. | Telling the two apart: without a sync for each segment, either can be anywhere. |

## What went wrong

- **Catching the fault of a truncated mapping.** A `try` around each access passed its test. With the code fully compiled, the
  `InternalError` escaped in 32 of 36 batches, though no answer was wrong: the JVM raises it at the next safepoint poll, which
  lay outside the `try`. A short loop with a poll now ends each stage, and none of 36 escaped.
- **Prefetching both indexes for every key.** Stream hits ran at 1.7 million a second against the base's 3.2. Touching the
  base's slot only after a miss in the stream, and each entry's first line in a pass of its own, brought them level.
- **Reading a merged segment back to move the index.** A read error half way would have left keys in a segment that the store
  didn't list. The merge now remembers where it put each key.

## RocksDB, side by side

Commit `3dde0a3` has `trials/run EngineTrial`, which puts RocksDB 11.8.1 and our store behind the same network code. RocksDB
is set up as in Venice: one database for a version, with the stream written into it, and no write-ahead log. It also had no
compression, Bloom filters, direct buffers, and all data mapped or in the block cache. Our stream index was then on the heap.

Thousand keys for each CPU-second of the reading thread, with Zipf 0.99 and all data in memory, at a load average of 40 to 240.
"Served" goes through Tarn's network code, in bursts of 16 requests. "Under updates" is the same after as many updates as there
are keys, while 50 MB/s more arrive on another thread. RocksDB's block-based `multiGet` was no better overall than its single
gets, which are shown. An update's CPU time includes compaction.

| Shape | Store | Alone | Served | Under updates | µs an update | Bytes written for each byte updated |
|---|---|--:|--:|--:|--:|--:|
| 100 × 256 B | Tarn | 3,629 | 1,397 | 1,472 | 2.4 | 1.44 |
| | PlainTable | 451 | 354 | 165 | 4.5 | 0.75 |
| | Block-based | 111 | 166 | 94 | 4.5 | 0.73 |
| 100 × 1 KB | Tarn | 2,628 | 1,162 | 925 | 2.5 | 1.29 |
| | PlainTable | 414 | 311 | 138 | 5.6 | 1.06 |
| | Block-based | 175 | 154 | 115 | 7.5 | 1.07 |
| 1 × 1 KB | Tarn | 1,565 | 362 | 323 | 2.5 | 1.29 |
| | PlainTable | 459 | 232 | 129 | 5.2 | 1.06 |
| | Block-based | 235 | 111 | 78 | 5.5 | 1.07 |
| 10 × 15 KB | Tarn | 705 | 151 | 143 | 19 | 1.24 |
| | PlainTable | 341 | 146 | 129 | 48 | 1.93 |
| | Block-based | 261 | 93 | 86 | 46 | 1.56 |

We kept our store. On the 100-key shapes it is 6 to 8 times as fast as PlainTable, but only 3.7 to 3.9 times once the network's
cost is added to both, short of the 5 times that we aimed for. Under updates that becomes 7 to 9 times, since a RocksDB
read must then search the memtable and several levels. Against block-based tables it is 7.5 times. PlainTable checks no
checksum, so only those could keep our promise about damage. RocksDB wrote fewer bytes for small updates, because its
memtable absorbs overwrites of popular keys.

A first version of the trial kept 16 requests in flight and sent one for each answer. The client was then the limit, the server
slept between requests, and waking it hid much of the difference.

## The index on the heap

In the manual's run of `StoreBenchmark`, release 0.1.0 found 2.6 (2.5–3.0) million values of 256 B a second in a stream store, and
1.6 (1.4–1.7) million of 1 KB. [Deltas](deltas.md) came with the index that replaced it.
