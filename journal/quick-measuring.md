# Measuring one change in two minutes

## The problem

`tarn bench peers` needed about ten minutes for a shape with a push, and gave a peak rate, which one stall of the host can move
by a whole step. An earlier study found that CPU time for each key at a fixed rate repeats within about 4% on the read thread,
and that the log's four cores were 72 to 93% busy. Its ladder, profile and bare sender were loose scripts that patched the product.

## What was built

| Part | Choice | Why |
|---|---|---|
| `bench ladder` | Reads each thread's `schedstat` inside the timed windows | It costs the server nothing. Groups come from the threads' names, so a new threading design needs no change here |
| `:profile` | `perf` on the servers' cores; the busiest group of threads is split by cause | It works for every store |
| `peers --quick` | Trials end once they can't hold, and the search comes from above | A failure then took 3 to 18 s in place of 32, and each store needs one full trial |
| Drawing keys | On all of the generator's cores, before each trial | One table of draws for all trials was rejected unmeasured: clients' caches would learn it |
| 2,048 connections | A wrapper of the client's lane adds a number to the address | The product needs no switch. But a few clients own them all, so only the server's side is like a real region's |

The study also joined each slow read with what ran on its server's core. That needs hooks in the client, and was not brought over.

## Figures

All are single trials on four cores of a shared virtual machine, from before this release's work on reads. They are nanoseconds
of server CPU a key. Tarn's are those of its read thread, and then of its process without the compilers.

| Shape, and keys a second a core | Tarn | Valkey | memcached | Bare |
|---|---|--:|--:|--:|
| `small`, 250,000 | 1,259 and 1,793; a minute later 1,230 and 1,648 | 1,720 (queued, see below) | 1,726 | 839 |
| The same through a push | 1,339 and 1,926 | | | |
| `fan-out-2x15KB`, 6,000, with 20,000 keys and one region | 38,600 and 55,800; then 40,400 and 59,500 | 43,900 | 51,600 (9% stolen) | 23,100, without TLS |
| `fan-out-1x15KB`, 3,000, likewise | | 74,000 | 75,400 | 49,500, without TLS |

memcached's tuning could not be told from noise. With 100 keys of 1 KB at 300,000 a second, tuned it cost 1,808 and 1,742 ns,
and with one worker and its defaults 1,727 and 2,163.

## Faults of the instrument

- **A cluster of one region runs without the optimising compiler,** since it is taken to be for development. The ladder's first
  figures had no line for that compiler's thread, and a profile with TLS showed AES in plain Java. The read thread cost 2,786 ns
  at 150,000 keys a second. Measured servers now always get full speed.
- **Valkey's limit of 64 KB awaited on a connection starved it when there was one reader.** It had a median of 114 ms while its
  cores were 37% busy. It now gets at least eight connections to each server, and held 334,000 where 250,000 had failed.
- **On four cores Valkey had one shard of three copies and one of a single copy,** which got half of all keys. That would have
  flattered Tarn by up to two times in `4-cores-100x1KB`. It was found by reading. All four now hold every key.
- **`perf` started late on a busy core,** and its sum was about half of the threads' clocks. It now starts before the trial, and
  the samples are cut by time. The sums then agreed within 5%.
- **The generator's compiler was still at work after 45 s** on the one core that it shared. It now borrows the readers' cores in the warm-up.

## The generator's limit

The first guess was that the benchmark's checks cost much. A profile with the client's defaults showed otherwise. Its top
entries were the client's cache look-up, copying, and switches between threads, so the checks stayed as they are.

On 32 cores, six for the log and two for the generator's collector and writers were tried. Those two were 90 to 99% busy in
overloaded trials, so they are now three, which leaves 17 for readers. The readers' threads cost about 1.8 µs a key there. At 1.28
million keys a second on each of six servers, that is 14 of the 17 cores. This is an estimate: **no trial has shown it**. A failure
with the readers over 90% busy counts as void. `ladder --servers 3` leaves the generator twice the room.

That machine lost 6 to 37% of its time to its host. Every trial that was seen was void, and a quick search of `main-job` had no
result after 290 s. So a quick search now stops early on such a host. Set-up took 52 to 70 s there, of which starting Tarn took 30.
