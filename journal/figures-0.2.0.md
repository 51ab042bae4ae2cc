# Figures of release 0.2.0

The manual gave these until release 0.4.0 was measured. Some of their commands have since changed.

**The figures are of release 0.2.0**, commit `25da43d9`, or of builds that led up to it, unless they name another. Release 0.3.0 has
been timed in one workload, and these changes may have moved the others:

| Figures | What differs in 0.3.0 |
|---|---|
| Streamed writes | Sums are exact, fewer sets are compacted, and `tarn ingest` gives each write an id |
| The log, and saves under faults | A log node checks each append, notes a region's absence with the servers before it saves without it, and deposes a leader that saves nothing |
| Pushes | Input is checked further, and a push to a dataset with `--order-by` ends by adding its deletes |
| Reads | Large reads take turns, and long tokens name a horizon |
| Large clusters | A new dataset spreads a dead machine's load over many others |

## Against Valkey

The command finds the highest rate at which a store holds p99 under 5 ms, with no failed read, in every 10 s window. It takes
about ten minutes for a shape with a push. **No target is met.** The figures are thousand keys a second per server core, one run
each on a 32-core machine whose host had other tenants. They predate the servers' longer warm-up.

| Shape | Target | Tarn | Valkey | Ratio | |
|---|--:|--:|--:|--:|---|
| `main-job` | 1.7 | 454 | 513 | 0.89 | |
| `main-job`, again | 1.7 | 460 | 460 | 1.0 | Stopped early, on a very busy host |
| `main-job-defaults` | 2.5 | None | 539 | | Stopped early, on a busy host. Tarn was tried only from about 1,000 up. At 1,142 its windows had 4.5, 4.7 and 6.9 ms |
| `100x1KB` | 1.7 | 740 | 512 | 1.45 | Stopped early |
| `10x15KB` | 1.2 | 101 | 128 | 0.79 | Stopped early |

A run that was stopped early gives only the highest rates that had held. The other shapes have not been run. Release 0.1.0 held
0.54, 0.67 and 0.56 times Valkey in three runs of `main-job`, with a shorter warm-up and no earlier pushes.

With six servers a key cost Tarn's server 1.9 µs, of which the push, the stream and the compiler take a part, and Valkey 1.5. On another
machine, without a push, Tarn held 850 and 950 in single trials. There half of its network thread's time was the kernel's, a sixth
went into copying values, and a quarter into finding them.

## Against release 0.1.0

    ./tarn bench lab/bench/workloads/100x1KB.toml --pin --servers 1 --clients 4 --set reads_per_second=4000

Three runs each, in turn, at 400,000 keys a second on one core. The client's CPU includes the generator's.

| | Server µs a key | Client µs a key | Worst p99, ms |
|---|---|---|---|
| 0.1.0 | 1.64, 1.42, 1.29 | 3.23, 3.00, 2.75 | 4.4, 3.8, 2.0 |
| 0.2.0 | 1.18, 1.32, 1.23 | 3.19, 3.67, 3.22 | 1.9, 3.0, 2.1 |

## The Java client

    ./tarn bench savings client

A server answers 800,000 keys a second, 100 of 1 KB a read, on a shared machine. The client's CPU includes the load
generator's, and **misses** its targets of 0.8 µs a key and 45 µs for a blocking get.

| Read | Bytes a key | Server µs a key | Client µs a key | p99 ms |
|---|--:|--:|--:|--:|
| Every value sent | 1,052 | 0.90 | 1.19 | 6.5 |
| Values held | 217 | 0.55 | 1.39 | 8.8 |
| One blocking get at a time | 1,073 | 91 | 111 | 1.1 |

## Larger than memory

    tarn bench dense --gigabytes 2
    lab/bench/rocksdb/run.sh /tmp 2

One server on four cores holds values of 5 to 25 KB, and caches an eighth of them. Java clients read 1 to 20 keys a request with
Zipf 0.8, hold no values, and check every answer, beside 3,000 updates a second. The log is in memory. Each row is one run on a
virtual machine whose cores and disk **other work shared**, so the tails are upper bounds. The disk alone gave 73,000 to 109,000
reads of 16 KiB a second, at 7 to 11 µs of CPU each.

| Step | Keys/s | From disk | Server CPU a key | p99 of each 10 s; target 5 ms |
|---|--:|--:|--:|---|
| While a retired version of 2.7 GB is deleted | 40,000 | 45% | 26 µs | 3.5, 3.3 ms |
| Beside a push of 100 MB/s, and its swap | 78,000 of 80,000 | 44% | 22 µs | **Missed**: 3% of the reads were refused, then 21, 31 ms |
| RocksDB 11.8.1 with blob files, behind the same network code | 39,000 of 40,000 | | 49 µs | It fell behind, on a busier machine |

Direct reads have not been run in a container or on ARM64. A second run, with 4 GB on a machine of its own, answered all 80,000 keys a second beside the push, but its windows had 8 to 127 ms, and
those at 40,000 had 3 to 25. There a key cost Tarn 28 µs at 40,000 with updates, and RocksDB 54 with a p99 of 4.8 ms.

RocksDB makes its own updates, has no log, and checks no checksums. Tarn's figure includes taking the updates from the log.

With `--gigabytes 0.3 --steps many_keys`, 40 million small streamed keys took 29.0 bytes of index each. After `kill -9` the
server was ready in 11.6 s, against a target of 10, on a machine with three times more work than cores. Reads at 40,000 keys
a second overloaded it for up to 20 s more, and then had a p99 of 6.9 ms. A restart also reads each partition's last segment
whole, up to 64 MiB.

The `rebuild` step's target of 100 MB/s is **not shown**: in two runs with four to five times more work than cores, the copy ran
at 25 and 91 MB/s beside 40,000 keys a second offered. No window held 5 ms, and 49% and 0.4% of the reads failed.

## Pushes

    ./tarn bench push-cost

Three one-core servers each take 25,000 rows of 1 KB a second, on a shared machine. CPU time beyond idling counts, compiling
included. The target of 1.5 µs a row is **missed**.

| A push | µs a row | And clearing up |
|---|--:|--:|
| Into new files, which is about 200 MB/s a core at best | 5.3 to 7.6 | 0.1 to 0.5 |
| Over a spare | 2.9 to 3.7 | 0.2 to 0.4 |

On a shared machine with one log node a region, `tarn push` took 9 to 18 s for 1.2 GB of Parquet into 12 partitions, and 20
to 73 s into 1,024. That **misses** the target of 1.5 times as long. Making the topic takes at least 4 ms a partition.
`scripts/make-push-files.py` makes such input.
