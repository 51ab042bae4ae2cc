# Figures on the way to release 0.6.0

This was the manual's page on performance at commit `583942b1`. The manual now has one figure for each claim, and this copy keeps the other runs, and the build of each figure.

Figures are from AMD EPYC virtual machines with JDK 25. Unless a section says otherwise, each is one run over loopback, with
all three regions on one 32-core machine and one disk. Machines of one size differ by up to a factor of two, so compare only
within a table. **Shared** means that other work loaded the machine, so its tails are upper bounds.

A **quiet** machine ran nothing else, though its host had other tenants.

The baseline is commit `5a9448e9`, the first version that did the main job. The repository's `journal/read-path.md` has its figures, and `journal/figures-*.md` those of earlier releases.

The figures are of release 0.4.0, or of builds that led up to it, unless they name another. **The first table of streamed writes, compression and Feast are of release 0.2.0,** commit `25da43d9`.

## Against Valkey

A store holds a rate if every 10 s window has a p99 under 5 ms and no failed read. [Running the benchmarks](../lab/benchmarks.md#against-other-stores)
describes the method, each store's settings and the shapes.

    ./tarn bench ladder --shape main-job 756k:push valkey:540k:push:bracket 850k:push:bracket

These are three runs of commit `ef77a0d2` on a quiet machine, in turn with release 0.3.0 (`bench peers --at`), through a push and a swap. Each run's rates followed from the run before.
Cells give thousand keys a second per server core, and the worst window's p99. Runs 2 and 3 ran out of time before they had found either store's limit.

| Run | Tarn | Valkey | Ratio | Release 0.3.0 |
|--:|---|---|---|---|
| 1 | **Held 803** (3.8 ms), failed 849 (5.5 ms). Void at 756 | **Held 510** (1.1 ms), failed 540 (14 ms) | 1.57 | Void at 430 |
| 2 | **Held 850** (4.96 ms). Void at 756 | **Held 453** (3.4 ms). Void at 453, 480 and 509 | Unknown | Failed 380 (5.3 ms) |
| 3 | **Held 801** (4.7 ms). Void at 901 | **Held 571** (1.7 ms) | 1.40 | **Held 330** (2.2 ms) |

So the target of 1.5 in every run is **missed**. In the void trials the host stole 0.7 to 19% of the time, and in all of Tarn's, reads failed. In the others a key cost Tarn's server
1,090 to 1,160 ns, Valkey 1,450 to 1,740, and release 0.3.0 about 2,410. A bare sender in C took 790 in another run.

The other shapes ran once each, and all but the first with `--one-region`. The last three ran side by side, each on a third of the machine.

| Shape | Tarn held; failed | Valkey held; failed | Ratio | Target |
|---|---|---|--:|---|
| `main-job-defaults` | Void at 1,150 (9.3 ms) and 1,280 (reads failed) | None; 570 | Unknown | 2.2, **not shown** |
| `4-cores-100x1KB` | 812; 750 (57 ms) and 860 (reads failed) | 524; 555 | 1.55 | 1.5, **not shown**, as a lower rate failed |
| `100x256B` | 1,877; 1,703 (7.7 ms) and 2,002 | 961; 1,017 | 1.95 | 2, **missed** |
| `10x15KB` | 127; 135 | 91; 96 | 1.39 | 1.1 |
| `score-100x15KB` | 531; 556 | 109; 115 | 4.86 | 5, **missed** |

With one 15 KB key a message, on 2,048 connections with TLS and through a push and a swap, Tarn held 13,000 keys a second and failed 14,000, while Valkey failed 13,000. That **misses** the target of 1.5 times.
At 7,000 a message's p99.9 was 5.8 ms, which **misses** the target of 2. These are single trials of `bench ladder --shape fan-out-1x15KB` on quiet machines. Over half of a key's cost is the kernel's, for both stores.

## The feed and idling

Six one-core servers held a dataset of 12 partitions on a quiet machine, in three runs of `journal/trials/feed/cost.py`. Their
JVMs were under a minute old, and the compilers' time is left out. In one region, a saved write was readable after at most 0.45 s.

| Updates a second | Share of each server's core |
|---|--:|
| None | 1.3 to 1.4% |
| 1,000 of 1 KB | 4.8 to 5.2% |
| 150,000 of 200 B | 14 to 20% |
| 6,000 of 15 KB | 17 to 33% |

So a new server **misses** the idle target of 1%, and meets it once its code is compiled. On shared cores it took 1.1% after three minutes, and 0.75 to 0.81% from the ninth to the twelfth, in one run each.

## The Java client

    ./tarn bench clients

Each figure is one run. With 16 reads of 100 keys of 1 KB at once, the client took 0.57 µs of CPU a key on a quiet machine. One blocking get took
54 µs, which **misses** the target of 45. A C program with the same three system calls took 34 to 38.

Against 1,500 stand-in servers with TLS, `prepare` took 2.8 s, and the first read of 100 keys then took 44 ms.
Reads of five keys had a p99 of 0.8 ms, and of 4.0 ms while four servers a second changed their state. These runs don't check the answers.
When 500 of the servers were killed at once, reads over 5 ms took up 112 to 177 ms of the next 5 s, and the slowest took 47 to 65 ms. Those were three runs side by side, on four cores each.

    ./tarn bench clients wide

The client reads 100 values of 15 KB over TLS from 501 servers, and every answer is checked. The targets are 1.25 times the C client's CPU, and a p99 under 4 ms while each server stalls for 10 ms in every 5 s.
Both are **missed**. The rows are one run, side by side. In two more the host withheld CPU, and every p99 was over 15 ms.

| Placement; network threads | Messages a read | µs of CPU a key: Java; C | p50 and p99 in calm, ms | p99 with stalls, ms |
|---|--:|--:|--:|--:|
| Scattered; 1 | 62 | 30; 23 | 2.8; 3.7 | 5.1 |
| Slices; 1 | 75 | 36; 25 | 3.4; 4.2 | 5.7 |
| Scattered; 4 | 62 | 37; 23 | 2.5; 4.5 | 5.2 |

## Many clients

    ./tarn bench clients overload --clients 100 --regions 1
    ./tarn bench clients faults --regions 1 --peak 28600     # and the parts restarts and blackout

Many clients read 100 keys of 1 KB from three one-core servers, with a timeout of 100 ms, and check every answer. Unless stated, each figure is one run on a quiet machine.

100 clients offered 3 and 10 times their peak of 27,763 reads a second, and had 89% and 90% of that peak answered in time. The target is 85%. In the first half second it was 56%, which **misses** 80%, and 97%.
A quiet dataset beside them lost no read, but its p99 of 5.1 and 6.9 ms **misses** 5. The host withheld up to 3% of the time in that run.

The next table has 100 clients at 55% of their peak of 28,600 reads a second, with release 0.5.0's read path. The target is a p99 under 5 ms in every 10 s, with no failed read.
The generator used at most 23% of its cores, and sent under 0.1% of its reads late.

| Fault | Worst p99, ms | Failed reads | A quiet reader's p99, ms |
|---|--:|--:|--:|
| None | 0.9 | 0 | 0.8 |
| Half as many readers again come and go | 2.8 | 0 | 2.4 |
| A server is paused; is rebuilt | 2.6; 2.0 | 0 | 3.6; 2.1 |
| A server stalls for 8 ms; for 40 ms | 2.7; 2.0 | 0 | 2.3; 1.8 |
| A server is killed: **missed** | 9.9 | 18 | 7.1 |

A rolling restart **missed** it too, in three runs of release 0.4.0: the worst p99 was 8.6, 23 and 45 ms, and 0, 9 and 159 reads failed.
The two remaining servers carry 82% of their peak. Each of those runs had 10 of the machine's 32 cores, beside two others like it.

When all servers were killed and restarted at a quarter of the peak, with their [caches](../docs/operating/deployment.md#systemd), the last read failed after 5.3 s. When all nodes of three regions
of six servers were (`power-cut`), most reads were answered after 9.3 s, and the last failed after 14.6. Those **miss** the targets of 3.5 and 10 s.

## The embedded reader

    ./tarn bench lab/bench/workloads/embedded.toml --embedded --servers 1
    ./tarn bench crowd

With `--set reads_per_second=12000`, one run on a quiet machine answered 1.2 million keys a second through a push, a swap and a rollback, at 0.60 µs of CPU a key.
No read failed, but p99 was 2.3 to 44 ms, and over 5 ms in three of five windows. On release 0.2.0, a
crowd of 1,000 readers on three servers was ready in 25 s, and no other read failed, but other readers' p99 rose from 1.7 ms
to 4–6 ms, and to 212 ms during a push. That was without the servers'
[budgets for such readers](../docs/internals/servers.md#budgets), which have not been measured.

## Larger than memory

    tarn bench dense

One server on four cores holds 16 GB of values of 5 to 25 KB, with the launcher's settings and a cache of 1.9 GB. Java clients read 1 to 20 keys a request with
Zipf 0.8 and check every answer, beside 3,000 updates a second. The log is in memory. This is one run of commit `61ce69f1`, on a 32-core virtual machine that was also running other tests. 41 to 43% of the keys came from
the disk, which alone gave 95,000 reads of 16 KiB a second. None of Tarn's reads failed.

| | Target | Measured |
|---|--:|--:|
| CPU a key at 40,000 keys a second, in µs: Tarn; RocksDB; memcached 1.6.18 with extstore | | 22.9; 56.5; 34.4 |
| Their worst p99, in ms | | 2.4; 5.4; 133 |
| Times RocksDB's keys per CPU-second | 2.2 | 2.47 |
| Worst p99 at 80,000 keys a second, through a push of 100 MB/s, its swap and a retirement | 5 ms | **15.4, missed** in 4 of 18 windows. Their median was 2.6 |
| Worst p99 at 60,000 keys a second as a rebuild's source | 5 ms | 2.5 |
| That rebuild, into memory | 400 MB/s | 732 |

RocksDB has blob files, and runs behind the same network code. It makes its own updates, has no log, and checks no checksums. The further goal of 120,000 keys a second is **missed**: in an earlier run the disk
saturated at 102,000 beside the push. Direct reads have not been run in a container or on ARM64.

| `--steps updates`, one run each, two at a time | 1.6 GB of 15 KB rows | 0.4 GB of 100-byte rows | 4 GB of those |
|---|--:|--:|--:|
| CPU a key; worst p99; keys from the disk | 23.9 µs; 2.2 ms; 40% | 12.5 µs; 1.5 ms; 33% | 14.8 µs; 1.2 ms; 57% |

In `tarn chaos rebuild-storm-saves`, 391 replicas were rebuilt at once, and the p99 of saves rose 1.05 and 1.02 times, against a target of 1.5. Those are two runs on a quiet machine, with the log on the disk and the servers'
files in memory. With all nodes on one disk (`rebuild-storm`), an earlier run's saves took 18 times as long, and its reads **missed** 5 ms with 7.9.

These are single runs on four shared cores:

- A swap that changed every value took the share of keys from the disk from 41% to 52% at most (`--cores 2 --gigabytes 1 --steps swap`).
- With 2 GB on 12 servers, `verify` took 7.9 s, and an export 26 s, or 20 s in four parts (`journal/trials/scans.sh`). Scaling over machines has not been measured.
- While one partition took 50 million new keys at 400,000 a second, lag was at most 1.2 s. An unpaced writer outran it, and lag reached 8.6 s. No wait for a safepoint passed 7 ms in either, or with a cache of 10 GB.
- A server that was killed during a push of 4.5 GB served again after 3.2 s. A restart reads the last segment of each partition's stream whole, up to 64 MiB.
- 22 million small streamed keys took 30 bytes of index each.

## Pushes

    ./tarn bench bulk --only push

The regions lie 30, 50 and 80 ms apart, over the kernel's TCP with BBR, and each has one log node of four cores. Beside the push, a dataset's home region
sends 500 writes of 15 KB a second. Runs were on a quiet machine unless the text says otherwise.

With the log's files in memory, three runs pushed 15 KB values into 48 partitions at 248, 256 and 164 MB/s. Saves beside it took 173, 175 and 201 ms at p50, and 0.43, 0.34 and 1.3 s at p99.
The slow run, whose host withheld CPU time, **misses** the targets of 200 ms and 0.6 s. Without the push, saves took at most 144 ms at p50 and 196 at p99.

    ./tarn bench bulk --only push --shuffled --partitions 12,1024 --push-mb 2000

With all copies on one disk, and tasks of at most 32 partitions as Spark makes them, one run saved 168 MB/s into 12 partitions and 132 into 1,024. Two others reached 134 and 52 MB/s into 12, which **misses** the target of 150. In the first of those, on a shared machine, the disk's syncs took up to 0.3 s, and the push gave way to the saves.

    ./tarn bench bulk --only busy --tls --others-dir /dev/shm --push-mb 2500

Beside 75 MB/s of streamed writes over 250 partitions, with TLS, two runs pushed 80 and 82 MB/s, which **misses** the target of 100. Saves took 1.2 to 1.3 s at p99, against a target of 0.7, and 0.41 to 0.55 s without the push.

    ./tarn bench bulk --only stream --seconds 600

One client sent 150,000 single puts of 200 bytes a second for ten minutes, beside reads and a push. None failed, and no read was wrong. In the worst ten seconds they were readable in all three regions 0.39 s after
their save at p99. Saves took 0.52 to 0.54 s at p99, and 1.1 s in the first ten seconds. This is one run, on 28 cores of a shared machine, and its client had [an addition](large-writes.md) that was later dropped.

    ./tarn bench bulk --only stream --updates 6000 --update-bytes 15000

With 15 KB values one client was slowed from 6,000 to 3,500 a second, in one run. None failed, and they were readable 0.55 s after their save. A partition takes 4 MiB from one client for each save, and the busiest gets a fifth of these writes.

    ./tarn bench bulk --only encode
    scripts/time-s3.py

Reading and encoding 15 KB embeddings from Parquet ran at 266 to 318 MB/s a core, in three runs. From SeaweedFS's S3 interface, three pushes of 1.2 GB of Parquet ran at 65 to 75% of the speed
of local files, and CSV at 74 to 82%. That **misses** the target of 80% at this size. The pushes took 6 to 12 s, of which about one is the S3 library's start.
Parquet's reader has changed since those runs. On two shared cores, which also ran SeaweedFS and the cluster, it reaches 74 to 76%.

## Patches

A read through four patches, each with 1% of the keys, took 414 to 425 ns of CPU a key, and a read without patches 336 to 387 ns. These are three runs of
`journal/trials/PatchCost.java` on a quiet machine. It reads 100 uneven keys of 200 bytes from 2 million through an embedded reader, and checks every answer. On a shared
machine, one run with 32 patches took 925 ns.

## The gateway

    TARN_CROWDED= ./tarn bench gateway --rates --seconds 1

Clients read by Zipf's law on 32 connections, and compare every value. These are three runs on eight cores of a quiet machine, of which Valkey uses one. Each cell has thousands of requests
a second, and then µs of CPU a request. Tarn's server adds 19 to 81 µs to the gateway's.

| Request | Redis port | HTTP | Valkey |
|---|--:|--:|--:|
| One value of 1 KB | 57–62; 66–74 | 49–67; 65–92 | 39–45; 22–25 |
| 100 values of 1 KB | 19–21; 212–234 | 19–21; 218–251 | 6.5–8.2; 121–156 |
| 10 values of 15 KB | 23–25; 174–201 | 17–19; 244–279 | 9.1–10; 99–109 |
| 100 records with 128 floats each, as JSON | 8.1–9.4; 619–685 | 10–12; 454–483 | 4.8–6.3; 159–206 |

## Streamed writes

    ./tarn bench merges

One run on 8 cores of a shared machine, which held the writer and three regions of three servers. The writes go to 20,000 rows
of 200 B in turn, as fast as the log saves them, and the time runs until one region shows them all. CPU times are those of that
region's servers, in microseconds. Clients hold no values.

| Writes | A second | CPU for a write's three replicas |
|---|--:|--:|
| Put | 187,000 | 8.4 |
| Put with an id | 181,000 | 9.0 |
| Put with `--order-by` | 134,000 | 12.5 |
| `set` | 122,000 | 16.7 |
| `add` | 141,000 | 14.1 |
| `add` with an id | 98,000 | 18.5 |
| `append`, keeping 20 | 91,000 | 19.6 |
| `add`, 100,000 to each of 10 keys | 303,000 | 4.4 |

A server merges a row once after each write, and then keeps the result. So the target of no extra cost for merged rows is met only for rows that are read often. The next table has the server's µs of CPU
for a key, from one run of release 0.4.0 on a quiet machine (`--seconds 1`).

| The reads | Put | `set` | `add` | `append` |
|---|--:|--:|--:|--:|
| The same 10 keys | 2.5 | 2.4 | 3.1 | 2.7 |
| 100 of 20,000 keys that were just written | 0.7 | 3.2 | 3.0 | 7.0 |

## Compression

These are records of named features, as [streamed puts and in a push with a dictionary](../docs/guides/push.md#compression). The times are one thread's CPU for zstd alone,
in the worst of three runs on an idle machine with EPYC cores.

    java --enable-native-access=ALL-UNNAMED -cp "build/lib/*" journal/trials/ZstdCost.java

| Value | Ratio | µs to pack | µs to unpack |
|---|--:|--:|--:|
| 1 KB, streamed | 3.0 | 12 | 5.9 |
| 15 KB, streamed | 4.6 | 58 | 24 |
| 1 KB, pushed | 4.3 | 7.5 | 3.0 |
| 15 KB, pushed | 4.7 | 76 | 18 |

The ratio depends on the data. The benchmarks' records of 15 KB, which have an embedding of 1 KB, shrink 4.3 times in a push, 4.0 times in the stream's log, and 2.8 times in the servers' stream stores.
At 5,000 such puts a second, the log's leader took about one more core (`./tarn bench bulk --only busy --features`, one run).

    ./tarn bench dense --cores 2 --gigabytes 1.5 --tls --steps updates --values features

With these records compressed, a key took the server's network threads 8 µs in place of 23, and the clients 57 in place of 38. Each streamed put took the leading server about 120 µs.
That is one run each on a busy machine, where the compressed run's clients were overloaded. A reader unpacks on its own thread, so 100 such values add about 2 ms to a read.

## Python and Feast

    python clients/python/timing.py HTTP_URL REDIS_HOST:PORT

One call at a time, in turns with redis-py and hiredis on Valkey 9, which holds each embedding's 128 floats as packed bytes.
These are medians of three runs, with one region on eight cores of a quiet machine. From the keys to a NumPy matrix, `get_arrays` took 0.92 to 1.15 ms for 500 embeddings. That is 11 to 13% more than
Valkey in the same run, and so **misses** the target. For 500 from each of three datasets it took 0.97 to 1.09 times Valkey's time. The async client took 1.2 times, redis-py on the gateway
1.3 to 1.4 times, and `get_many`, which makes dictionaries, 11 to 12 times.

Feast's times are milliseconds, from one run of release 0.2.0 on a shared and busy machine.

| Feast, with 10 features a view | On Valkey | On Tarn |
|---|--:|--:|
| 1 view, 1 entity | 1.39 | 1.45 |
| 1 view, 100 entities | 13.9 | 14.5 |
| 20 views, 1 entity | 29.8 | 12.4 |
| 20 views, 100 entities | 221 | 282 |

The last row has under ten calls a side, and the machine's load decides it: an earlier run gave 283 and 176.

## Under faults

The [fault tests](../lab/fault-tests.md) enforce their own limits on times. This section has the runs that need quiet cores or separate machines.

With one of 12 one-core servers dead, a [scattered](../docs/operating/partitions.md#fan-out) region held 841,000 keys a second, and one in slices 588,000. With all well they held 798,000 and 923,000, and the
scattered figure is probably too low. A server of 3 GB was rebuilt beside reads at 209 MB/s, which **misses** 800, while their p99 was 2.9 ms. These are single runs of `./tarn bench clients lost-server` on 32 quiet cores.

### Power loss

A kill keeps the page cache, so it doesn't prove `fsync`. This run of commit `939be692` dropped all unsynced data. It had nine virtual machines, each with a log node and a server,
with TLS and no delay between regions. `journal/trials/EveryWrite.java` sent 10,000 writes a second, each to a key of its own.

The power failed 26 times in nine minutes: 5 times on one machine, 11 times in a region, and 10 times everywhere. None of the 4.0 million saved writes was lost, and no refused write appeared.
That still held after all servers were emptied, so that only the log had the data. No operator was needed, and the longest time without a save was 33 s.

A [recorded history](../lab/fault-tests.md#your-own-faults) beside it kept every promise, with Served and Fresh excused while the power was failing. Three of its four pushes were served, and one failed because no controller answered in time.

### Reads under stress

    ./tarn chaos NAME --seed 1

These scenarios want a p99 under 5 ms, and no failed read but an overload's excess. Each ran once with release 0.4.0, on 16 cores of a quiet machine. All kept every promise, and no such read failed.

| Scenario | Load | Result |
|---|---|---|
| `shift-back` | A server restarts; then a whole region returns and gets its load at once | p99 2.9 and 2.1 ms at 21,500 reads a second |
| `shift-away` | A lost region's readers arrive | **Missed**: 10 ms in the first window at 32,000 reads a second, and then 2.8 |
| `crowd-sick-server` | One server is paused, limps or is killed | **Missed**: 5.1 ms while it limps, and a new client's first read took 5.6 to 12 ms |
| `overload` | Three times the peak | Goodput 91%, and 2.8 ms afterwards. **Missed**: 5.8 ms for a quiet dataset beside it |
| `hot-prefix` | One [prefix](../docs/guides/lists.md) overloads its servers | **Missed**: 9.0 and 11 ms for the other reads. Four servers share a core there, which shows 4 to 7 ms without an overload |

## The control plane

    ./tarn bench control

It runs three log nodes, six controllers, one server and one client, and 1,500 light servers a region that hold no data but
poll and report over real sockets. The state has one dataset of 8,192 partitions, which has no topics, and 200 of the default
size: 3.0 MB in all. There is no delay between regions. It needs 20,000 descriptors and 20 GB. This is one run of release 0.4.0 on 32 quiet cores.

| | Target | Measured |
|---|---|---|
| The longest save after a region falls silent | 4 s | 2.1 s |
| From a silent death until every server knows the new leaders; 3 trials | 3 s | 1.9–2.4 s |
| The same for 150 servers at once | 3 s | 2.4 s |
| From their removal until the rebuilds are planned and saved | 1 s | 0.85 s |
| From a controller's pause until every server knows its successor | 5 s | 2.8 s, and no server was taken for dead |
| From a push's release until every server knows the version; 3 trials | 1 s | 0.22–0.50 s |
| The active controller, idle | 1 core | 0.26, and 0.76 during those rebuilds |
| All servers start at once in an empty cluster | No storm | 1.2 s, with 44 control records |
| All start at once with no saved state, so each needs all of it | No storm | 3.4 s, with 36 records, and no server was taken for dead |
| The 200 datasets are created and served, 10 at a time | | 14 s |

A change of the state cost a server 23 ms of CPU. With everything on eight cores, the first half of the benchmark missed four of these targets.

## Large clusters

### On one machine

Each figure is one run of release 0.4.0 on 32 quiet cores, with files in memory and only the quick compiler.

- With 3 × 36 servers and five log nodes a region, a dataset of 7,500 partitions was created in 10 s. A push of 100,000 rows took 17 s, 50,000 writes 9 s, and a second push with
  its swap 20 s (`LOG_NODES=5 TARN_JAVA_OPTS=-Xmx2g journal/trials/feed/large.py 3 36 7500 1`).
- A cluster of 3 × 300 servers started in 26 s, and passed the same steps with 300 partitions. It then idled on 12.9 cores and 39 GB, and a server took 0.72% of a core (`large.py 3 300 300 1`).
- The drill of 3 × 200 servers has 100 clients a region, 2,000 partitions and 330 writes a second (`tarn bench drill local lab/verify/drills/one-machine.toml --servers 200`). It kept every promise, and no read or write failed.
  It **missed one demand**: only 1,202 of 2,158 rebuilds ended during the drain. Its load takes 22 cores, and its rollout filled all 32 for about 30 s, with a p99 of 1.6 s. In a second run, with a trial patch, the rollout took 55 s and the promises were not checked. Beside 5 cores of other work, [it has failed](crowded-drill.md#the-drills-runs) in the rollout.

On five shared cores, 100 small datasets were created, pushed, streamed to and swapped in 162 s, and every key was right in every region (`journal/trials/feed/SmallDatasets.java`).

### On many machines

[The drill](../lab/fault-tests.md#the-drill) ran once with 3 × 1,500 servers and 7,500 partitions, on commit `aac9ace8`. It had 253 virtual machines, TLS, and 30, 50 and 80 ms between
regions. Thirty-one servers shared eight cores, and a region had 12 log nodes and 69 clients. The load was light: a region read 60,000 keys a second, 100 of 15 KB at a time, beside 4,500 updates a second
in all and a push of 18 GB. The repository's `journal/trials/full-size/` has the scripts.

**All eight promises were kept and no write failed, but 75 of 540,000 reads did.** The push was served after 70 s, 2,992 paused leaders were replaced, and 6,045 replicas were rebuilt within 67 s of their servers' death.
Saves took 0.3 to 1.4 s at p99, and 4.8 s as a region and a third of the other servers were lost.

These machines can't show a p99 of 5 ms, since their network runs through tunnels, and their hosts took up to half of a machine's time. The **floor** is an echo with such messages and nothing behind it. It ran beside the drill, at a quarter of the rate and without hedges.
The table gives the p99 of each 10 s window, in ms.

| Windows | Tarn | The floor beside it | Failed reads |
|---|--:|--:|--:|
| Steady | 102–232 | 319–334 | 0 |
| The push and its swap | 74–2,802 | 303–2,261 | 6 |
| Paused leaders | 102–344 | 332–1,212 | 0 |
| A drain, in which a tenth of the other regions' servers die | 247–4,325 | 315–2,736 | 69 |
| The drained region gets its readers back | 120–614 | 293–315 | 0 |
| A region and a third of the other servers die | 190–1,253 | 322–381 | 0 |

The target is no failed read and 1.25 times the floor in every window, and it is **missed**. The repository's `journal/where-the-time-goes.md` has each phase beside its limit.
