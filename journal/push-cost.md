# What a pushed row costs a server

Beside heavy reads, a push of 50,000 rows a second was not served in time. A row of 1 KB cost each server 5 to 6 µs, and the
budget for copies sank to 4 MiB/s on a lone core once reads suffered, where the push needs 25.

## The profile

Three one-core servers at the main job's rate, on a shared virtual machine; `perf` and each thread's CPU time, less idling.

| | µs a row |
|---|--:|
| The kernel zeroing fresh pages for the page cache, which the host must first supply | 2.9 |
| Calls, wake-ups and code that is too cold to be compiled, for each block of 512 KiB | 2.2 |
| Copies: sockets, the heap, the page cache, and checksums | 0.8 |
| Hashing keys and building the index | Under 0.15 |

We expected work for each row to be the cost, and planned to have the pusher ship index entries. That could save a tenth of a
microsecond, for a new format and hashes that servers would have to trust. The formats stayed as they were.

## Choices

| Step | µs a row |
|---|--:|
| Before | 5.0 to 6.5 |
| Steps of 2 MiB, received into arrays that are used again; a lone core lets blocks gather in the log for 400 ms | 5.1 to 6.2, as fresh pages and the machine's drift hid the gain |
| And overwriting a retired base's files | 1.9; 2.6 under `perf` |
| And wiping those first, counting 8 s after the swap, on a busier machine | 2.9 to 3.1 |

The first spare kept its old rows, with a mark beside it so that a crash could not make old frames pass for new ones. A test
of the promise that retired rows leave the disk within a minute failed, rightly. Wiping keeps that promise and makes the mark
needless, but writes the bytes once more. So spares are bounded by what can be wiped in time, and only small servers gain. On a
machine that owns its memory, zeroing a page should cost about what wiping it does; we had none to try.

Only the job that closes a base may turn it into a spare. The sweeper used to delete bases that were still mapped, which is
harmless; overwriting one would show a reader another version's valid entry.

Left to try: a pool for Kafka's fetch buffers, which with their copy are a leader's 2 KB of garbage a row, and one call in
place of a probe and a fetch.
