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

## Release 0.3.0 against 0.2.0

    ./tarn bench lab/bench/workloads/stream.toml --servers 1 --set keys=500000 --set warmup_seconds=20 --set seconds=20

That is 150,000 puts and 2,000 batch-gets a second. Each figure is the median of three runs, taken in turn, with their range. No
read failed or was wrong in either.

| | 0.2.0 | 0.3.0, commit `58f40874` |
|---|---|---|
| Read p99 in the worse window, ms | 3.3 (3.1 to 3.7) | 3.8 (3.4 to 5.7) |
| Save p99 in the worse window, ms | 24 (21 to 40) | 33 (27 to 53) |
| The server's CPU for each key read, writes included, µs | 4.9 (4.6 to 5.6) | 5.1 (5.0 to 5.2) |
| The same of the clients, µs | 12.5 (12.4 to 13.4) | 14.6 (13.9 to 15.0) |

Only the clients' CPU, 17% more, lies outside 0.2.0's range in every run. The host held up the slowest run of 0.3.0.

## Under faults

    ./tarn chaos NAME --seed 2

Each ran once on a shared machine, some in their short form and before the log synced its partitions together, and kept all
eight promises. Save times are p99, with regions 30 to 80 ms apart.

| Scenario | Failed reads | Measured |
|---|---|---|
| `clock-steps` | 0 of 27,570 | Updates flow within 0.2 s of each step, and writes resume 3.2 s after a region is then lost |
| `clock-skew` | While all restarts | With no two clocks agreeing, a push by time is refused |
| `merges`, `embedded` | 0 of 12,819 and 5,864 | Each add counts once; embedded readers swap and restart |
| `slow-region` | 14 of 21,594, in that region | From 10 s on, the others save in 0.30 s, usually 0.44. Four short runs of 0.3.0, on an overloaded machine, recovered within 6 s |
| `slow-disk`, `link-cut` | 0 of 27,796 and 19,474 | Saves take 0.42 and 0.53 s, usually 0.38 and 0.43 |
| `log-full` | 0 of 6,179 | A push is refused, and then writes |
| `region-and-node` | 0 of 24,201 | Commands work after 5.9 s. Pushes under such faults took 5 to 16 s, against a target of 10 |
| `push-region-loss` | 1 of 18,942, in the lost region | The others are at most 3.4 s stale |
| `log-refill`, `log-no-fault` | 0 of 8,099 and 7,726 | Saves take 0.40 s, usually 0.32; the supervisor does nothing |

The log's faults were also run once each on 12 separate machines, with nine voters, the same round trips, no TLS and 1,500
writes a second. Save p99 in the worst second was usually 0.35 to 0.5 s, and none of 1.2 million saved writes was lost.

| Fault | Result |
|---|---|
| 800 ms to the region that leads the quorum | The other regions save as usual within 10 s |
| That region is then cut off | A command takes 2.5 s, and a push 7.8 s |
| Then the quorum's leader stops too | 7.7 s and 8.5 s; other partitions go on saving |
| One disk at 300 IOPS | Benched in 3 s; p99 at most 0.66 s |
| One at 100 IOPS, just after another was benched | **Missed**: three times the usual for 20 s. The fix has not been run there |
| One link is cut | One second with a p99 of 2.7 s, then as usual in all three regions |
| A push of 1.2 GB; 3% packet loss for 145 s | The supervisor does nothing. Under the loss p99 is 1.2 to 2.2 s |
| A region's three log nodes return empty | They copy 1.7 GB in 26 to 38 s. The others' worst second is 1.7 times the usual, which **misses** 1.5 |

### Power loss

A kill keeps the page cache, so it doesn't prove `fsync`. This run dropped all unsynced data, on 17 machines, with two log nodes
and three servers a region, no TLS and no delay between regions. It offered 20,000 writes a second, beside repeated pushes.

| | |
|---|---|
| Power losses, at random, about 4.4 s apart | 202: 153 of one machine, 33 of a region, 16 of everything |
| Writes acknowledged | 15.2 of 18.7 million |
| Missing from the log, as read in each region, or from the servers | None. None was there twice, and no refused one was there |
| Time without a save | 14 s after the last loss of everything; at most 38 s, which spanned nine more losses |
| Pushes | 38, and none failed |
| At the end | All replicas agreed and the status was healthy, with no operator |

A run of 204 losses on an earlier build also [recorded histories](../lab/fault-tests.md#your-own-faults). They kept Saved, Written, Forward,
One version and Lag; Served and Fresh were excused. One final comparison, 15 s after a loss of everything, failed on a read from the
previous version with an unknown lag. The replicas agreed when they were compared again.

## On many machines

This is one run of release 0.2.0 with 3 × 300 servers, ten to each virtual machine of 8 cores, with TLS and 30, 50 and 80 ms between regions. A region had
9 log nodes and 32 or 48 [generators](../lab/benchmarks.md#load-from-many-machines). **The machines' network tunnels dominate every figure:** each
carries about 20,000 messages or 150 to 300 MB a second, and processors differ by up to a factor of two.

Each server read 2,667 keys/s, or 4,000 with a region away, beside 100 updates/s, in sessions and with Zipf 0.8. The three
`scale-*.toml` datasets got equal numbers of requests, so 5% of the keys were of 15 KB. A server held only 75 MB a version. The
floor is an echo in C on the same machines, with the same messages and bytes, no TLS, no stream, and the best of its hedging delays.

| The median generator's p99, ms | 100 × 1 KB of one prefix | 1–20 × 15 KB | 100 × 1 KB from anywhere |
|---|--:|--:|--:|
| Target | 5 | 5 | 1.25 times the floor |
| Floor, at the usual load | 17 | 21 | 26 |
| Tarn, in windows without a fault: **all missed** | 21–28 | 27–37 | 37–56 |
| Through a rollout of all three | 25–32 | 31–43 | 44–54 |
| As 20 servers a region pause, and as they wake | 41, 37 | 59, 49 | 153, 157 |
| Floor, at 1.5 times the load | 24 | 99 | 175 |
| Tarn, with a region drained | 31–34 | 42–45 | 63–72 |
| Floor, at 1.5 times with a zone down: saturated | 272 | 705 | 844 |
| Tarn, with a region away and machines dead | 325–936 | 617–2,294 | **Reads fail** |

The history went on to 240 rebuilds under the drain, and to a region that turned slow and was then lost, with a zone in each of
the others. The recorded dataset, on the same servers, **kept every promise** with no excused time, and none of its 81,678 reads
failed. No answer was wrong among 926 million keys, none of 12 million writes failed, save-to-readable stayed under 9.1 s, and
the 600 surviving replicas of each dataset agreed. But **2.5% of the generators' 13.7 million reads failed**, nearly all while
dead machines put 6,000 keys/s on each server of their slices, which saturates the bare network too. With the same outage and two
thirds of that load, none failed in 20 s, though p99 reached 1 s. [The journal](scale.md#the-history-at-3--300) has every window.

For the peaks, each size was a cluster of one region, twelve servers to a machine. There was no stream, every value was sent,
and the rate rose by 35 to 40% every 10 s. **No size held 5 ms at any rate**; the lowest p99 was 7.5 ms.

| Thousand keys/s a server at p99 under 15 ms | 12 servers, three clusters | 60 | 300 |
|---|--:|--:|--:|
| 100 keys of one prefix | 9, 16 and 22 | 12 | 16 |
| 100 keys from anywhere | 7, 10, and 14 or more | 7 | None; 22 ms at 0.7 |

So with `--place-by` a server's peak showed no fall with the cluster's size, within that spread. Without it the peak follows the
messages, and [more replicas](fan-out.md) cut those. With release 0.1.0, a log node of 4 cores took 36 MB/s of push, half busy.

**Not measured on 0.2.0 or later:** the time of a swap, whole pushes against the disk's speed,
the gateway's latency, scoring, reads during a mass rebuild, and long runs.
