# The read path on one core

## The problem

The first `bench peers` run held no rate at all: Tarn fell over at 300,000 keys/s of 256 B, where Valkey did over a million.
Figures below are from a 32-core virtual machine, with `perf` and per-thread CPU times. "In process" means `ReadService` driven
by a loop, with 2 million keys and 80,000 streamed writes, on a loaded machine.

## What was tried

| Step | Before | After | Kept |
|---|---|---|---|
| Let the broker gather stream records for 100 ms, and send all heartbeats on one tick | The feed took 38% of the core at 1,000 updates/s | 3 to 6% | Yes. A write is readable 50 ms later on average |
| Prefetch by bare address, from a list, in place of checked loads in the look-up loop | 468 ns a key in process | 359 | Yes |
| A one-byte-per-slot filter before the stream's index, and prefetching 1,100 B of an entry | 359 | 329 | Yes |
| Skip the base's slot when the filter says that the stream has the key | 329 | 288 to 312 | Yes |
| Netty's pooled allocator, without its access checks | 288 to 312 | 267 to 294 | Yes |
| `MADV_COLLAPSE` on a warmed base | 92 ns per random copy, in C | 69 | Yes. Linux 7.3 did it, and 6.18 refused |
| G1, Serial or ZGC | 510, 471, 542 ns | | Serial on one core |
| `-XX:PerMethodTrapLimit=0`, so that nothing is ever deoptimised | 288 to 312 | 337 to 362 | No. A few `dontinline` boundaries in its place |
| The compiler at nice 10, then 17 | p99 6 to 8 ms at half load | The same | No |
| The compiler as `SCHED_IDLE` | | p99 2.2 ms at half load, but a cold server under load stayed interpreted: 144 µs a key | Not alone |
| The same, with reads pausing 150 µs a millisecond while it has work, and the feed at nice 7 | Single keys held 130,000/s | 150,000/s at p99 2.5 ms, 250,000/s at 5.5 ms | Yes: `LoneCore` |

Not built, for lack of time: sending the checksum for the client to verify, `writev` straight from the mapping, warming the
compiler before a server takes traffic, a client cache, and copying hot keys to more servers.

## Wrong guesses

- **That the look-up was the cost.** At first it was a fifth of the core. The rest was the feed, the compiler and the kernel.
- **That wake-ups cost 25% of the core.** They were the disk's interrupts: the benchmark pinned the server to the last CPU,
  which took every fsync of the log. Valkey, with no disk, didn't pay. It now picks CPUs from `/proc/interrupts`.
- **That the stalls of 60 to 140 ms were the stores'.** They hit both, and went when the load generator's heap stopped growing.
- **That a low priority keeps a thread out of the way.** It bounds the share, not the stall: with a 250 Hz tick, a thread that
  gets the core keeps it for 4 ms, so even a 2% share reaches p99.
- **That a server below its peak has idle time.** Batches shrink as load falls, so the core is 85% busy at half the peak.

## What stops twice Valkey

At saturation a key of 256 B costs Tarn about 500 ns (2.0 million a second) and Valkey 640 to 850. Of Tarn's share, 120 ns
is the kernel, 135 waiting for memory, 55 the checksum and two copies, and the rest spread over a dozen small steps. Twice
Valkey needs 320 to 420 ns with room to spare for the tail. Tarn then loses more of its saturation rate than Valkey does to
the 5 ms limit, since a first-time branch recompiles part of the path while traffic runs.

At 1 KB both stores saturate near 1,400 ns a key. Tarn spends 43% of that in the kernel, most of all zeroing socket pages, and
19% waiting for the values: memory traffic that Valkey has too.

The 15 KB shape is the worst gap, and is not profiled. The first suspect is its stream: 15 MB a second that the same core must
fetch, store and compact, where Valkey only overwrites memory.
