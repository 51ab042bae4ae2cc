# Figures of release 0.1.0

The manual carried these until the code that they describe was replaced: the read path, the client, the stream store, the push path and the
log's syncing. They are kept as the baseline for the next runs. Unless a section says otherwise, each is one run on a 32-core AMD EPYC
virtual machine with one disk and JDK 25. Paths of workloads are those of that release.

## Pushes

    ./tarn bench push-speed --mib 2048 --value-bytes 256

It times a push from its beginning until every region serves it, on 3 servers a region. In the same run it times a bare
Kafka producer that sends as many bytes in 512 KiB records, a plain write and sync of 12 copies, and one Valkey instance
taking the same keys in pipelined `MSET`s of 100. These runs had 32 vCPUs.

The target is 1.5 times the slower of the producer and the write. It is **missed** in four runs of five.

| Values | Size | Push | Producer | Plain write | Ratio | A server's memory, without mapped files |
|---|--:|--:|--:|--:|--:|--:|
| 256 B | 205 MiB | 1.9 s | 0.6 s | 1.2 s | 1.66 | 793 MB |
| 256 B | 2 GiB | 37.0 s | 4.9 s | 23.7 s | 1.56 | 1,290 MB |
| 256 B | 2 GiB | 39.3 s | 4.8 s | 20.5 s | 1.92 | 1,364 MB |
| 1 KB | 2 GiB | 33.0 s | 4.4 s | 30.3 s | 1.09 | 1,141 MB |
| 15 KB | 2 GiB | 33.2 s | 4.4 s | 12.0 s | 2.78 | 1,141 MB |

The disk decides the larger runs. It takes a burst at 2 GB/s and then slows, so the same plain write took 12 to 30 s. A push
is served within 1.5 s of the log having it.

At ten times the data, the servers' CPU time grows 10.2 to 10.3 times, and their memory 1.6 to 1.7 times. The push takes 19
to 20 times as long, which **misses** the aim of growing no faster than the data; the plain write takes 18 to 20 times as long.

The target for CPU time is twice Valkey's keys, and is **missed**. A key counts once for each replica that loads it.

| Keys per server CPU-second, in the runs of 2 GiB | Tarn | Valkey | Ratio | Plain write |
|---|--:|--:|--:|--:|
| 256 B | 577,000 and 584,000 | 1,149,000 and 1,218,000 | 0.50 and 0.48 | 8,784,000 and 9,303,000 |
| 1 KB | 172,000 | 683,000 | 0.25 | 2,034,000 |
| 15 KB | 12,800 | 121,000 | 0.11 | 147,000 |

The cost is by the byte, and at 1 KB the plain write alone uses two thirds of what the target allows.
[The journal](ingestion.md#where-a-pushs-cpu-goes) has the profile.

## Files and Spark

    scripts/make-push-files.py /tmp/rows 2200000
    ./tarn local up
    ./tarn dataset create rows --key id
    time ./tarn push rows /tmp/rows/rows.parquet --as-of now

One file of 2.2 million rows with five columns, about 250 B a row, on 24 vCPUs and 4 servers a region. Times are from the
command's start until every region serves the rows. Each is a dataset's first push, so text is read twice, once to infer its schema.

| Input | File | Time | The command's CPU time |
|---|--:|--:|--:|
| Parquet, in two runs | 550 MB | 7.6 and 6.5 s | 27 and 25 s |
| Avro | 534 MB | 6.1 s | 18 s |
| JSON Lines | 695 MB | 7.6 s | 32 s |
| JSON Lines with `TARN_JAVA_OPTS=-Xmx64m`, a tenth of the file | 695 MB | 13.4 s | 46 s |
| CSV | 589 MB | 10.1 s | 40 s |
| The Parquet file through [Spark](../docs/guides/spark.md) in `local[*]`: a session's first `save`, and its second | 550 MB | 10.0 and 4.4 s | |

All cores decode and encode rows. One thread splits each CSV file into cells, so many files go faster than one.

## The stream

    ./tarn bench bench/workloads/stream-swap.toml

150,000 updates a second of 200 B over 2 million keys with Zipf 0.99, on 12 partitions and 4 servers a region, beside 2,000
batch-gets a second of 100 keys. The run had 24 vCPUs, and 13 windows of 10 s after 20 s of warm-up. No read or write failed.
`stream.toml` is the same without the swap.

| p99 in a window | Target | Measured |
|---|---|---|
| From saved until readable in all regions | Under 1 s | 53 to 76 ms |
| Until saved | | 45 to 69 ms |
| Reads | Under 5 ms | 0.9 to 1.5 ms |

A leader lets records gather in the log for 25 ms before it fetches them. With fewer than 8 cores it waits longer, up to
100 ms on one or two, since a fetch costs far more than a record.

### Peak

    ./tarn bench --cluster FILE bench/workloads/stream-15KB.toml --set writes_per_second=8000 \
        --set warmup_seconds=5 --set seconds=10

One window of 10 s at each rate, on a cluster from `tarn local up` with 24 vCPUs. The peak for 15 KB is at least 8,000.

| Updates a second of 15 KB | p99 until saved | From saved until readable | Reads |
|---|--:|--:|--:|
| 4,000 | 39 ms | 54 ms | 1.0 ms |
| 8,000, which is 1.4 GB/s to the disk | 59 ms | 65 ms | 1.6 ms |

The disk doesn't keep up 1.4 GB/s for long. The log syncs each partition apart, so many active partitions on few disks lower the peak.

For 200 B it is `stream.toml` with `seconds=30`, and the cluster and the load share 10 vCPUs on a busy machine. Each range
is over three windows. There the peak is about 250,000, and past it the client [refuses the excess](../docs/clients/java.md#too-many-writes).

| Offered, a second | Saved, a second | Failed | p99 until saved | Reads' p99 |
|---|--:|--:|--:|--:|
| 200,000 | All | None | 85 to 194 ms | 6 to 13 ms |
| 250,000 | All | None | 0.1 to 1.3 s | 8 to 39 ms |
| 250,000, on a cluster just started | 99,000 to 231,000 | 30% | 1.6 to 7.1 s | 64 to 124 ms |
| 300,000 | 157,000 to 280,000 | 26% | 1.1 to 5.6 s | 46 to 65 ms |
| 350,000 | 170,000 to 323,000 | 27% | 1.1 to 5.1 s | 34 to 45 ms |
| 450,000 | 236,000 to 273,000 | 42% | 1.5 to 1.9 s | 44 to 75 ms |
| 450,000, on a cluster just started | 211,000 to 286,000 | 47% | 1.5 to 2.5 s | 37 to 73 ms |

The first window is the lowest, since it includes the line of waiting writes that is refused as shedding begins. No read
failed, but with the cores this full all **miss** the reads' 5 ms.

    ./tarn bench bench/workloads/stream-15KB.toml --round-trip 80 --servers 3 --set partitions=3 --set skew=0 \
        --set keys=3000 --set reads_per_second=100 --set writes_per_second=8000 --set warmup_seconds=0 --set seconds=40

That offers 120 MB/s to three partitions, with regions 80 ms apart. In the last window 4,414 writes a second were saved, which is
66 MB/s, with a p99 of 1.0 s.

## Swap and rollback

The run of `stream-swap.toml` ends by releasing a held push and rolling it back, each to a cut about 20 million writes back.

| From the command until all regions serve the version | Target | Measured |
|---|---|---|
| Swap | Under 1 s | 115 ms |
| Rollback | Under 1 s | 60 ms |

## The stream during a push

Pushes yield to the stream in three places, none of which needs a setting:

| Where | How |
|---|---|
| The pusher | It keeps only as many bytes in flight as leave its appends' delay under 250 ms plus four times the lowest that it has seen. That bounds the queues that it builds on links, in brokers and on their disks |
| The log | Pushes have connections of their own, and with three or more log nodes a region, [other pairs of brokers](../docs/internals/log.md) |
| The servers | Copies run under a [budget](../docs/internals/servers.md#budgets) that falls while reads or the stream suffer |

    ./tarn bench bench/workloads/stream-push.toml --round-trip 70 --servers 3 --set keys=600000 \
        --set warmup_seconds=2 --set seconds=20 --set 'events=[{at_second=3,action="push"}]'

10,000 updates a second of 1 KB, through a push of 600 MB, in the worse of two windows, on 32 vCPUs. Proxies add 70 ms to
each round trip between regions; they model neither TCP's window nor a link's capacity. The probe reads the other regions
from the first, so its figure includes up to one round trip. `TARN_UNLIMITED_BUDGETS=true` turns off the pusher's and the
servers' yielding.

| | Target | Yielding | Not yielding |
|---|---|--:|--:|
| p99 from saved until readable in all regions | Under 2 s | 422 ms | 725 ms |
| p99 until saved | | 606 ms | 1,671 ms |
| The push | | 8.6 s | 10.4 s |

In this run the push had one producer, and its log was led from all three regions.

## Compression

    ./tarn bench savings compression --seed 7

One server core serves 60,000 keys a second, 10 a request, of 50,000 [compressed](../docs/guides/push.md#compression) or plain 15 KB records.
Each is an embedding and named features. Reads and updates have Zipf 0.99, and every answer's checksum is checked. The run had
24 cores. The client's CPU includes the load generator's.

| Updates a second | Push | Bytes sent a key | Keys a server CPU-second | Client µs a key | p99 ms |
|--:|---|--:|--:|--:|--:|
| 0 | Plain | 15,362 | 132,000 | 14.5 | 1.1 |
| 0 | zstd | 3,581 | 286,000 | 32.0 | 3.8 |

The data takes a quarter of the memory, disk and network, and a key half the server's CPU, for 17 µs more in the client.

## The client's cache

    ./tarn bench savings cache --seed 7

Two clients, each with a [cache](../docs/clients/java.md#caching) of 256 MiB and 3 s, read from one server core. There are a million 1 KB
values, with Zipf 0.99, 1,000 updates a second, and sessions of 100 reads. Two runs: on 8 cores with seed 1, and on 24.

| Read | Cache | Keys from the server | Messages a read | Thousand keys a server CPU-second | Client µs a key | p99 ms |
|---|---|--:|--:|--:|--:|--:|
| 100 keys, 300,000 keys/s | No | 100% | 1 | 915, 948 | 2.3, 2.6 | 0.9, 0.8 |
| | Yes | 31%, 30% | 1 | 1,239, 1,011 | 3.6, 5.0 | 1.1, 142 |
| 1 key, 30,000 keys/s | No | 100% | 1 | 67, 68 | 46, 43 | 0.4, 0.4 |
| | Yes | 44%, 43% | 0.44, 0.43 | 96, 95 | 37, 45 | 0.3, 0.3 |

A large batch still sends its message, since some key always misses. The server's CPU includes taking in the updates, which no
cache saves. The cause of the 142 ms is not known, and the highest rate is not measured.

## The gateway

    ./tarn bench gateway --seconds 1

One request at a time, in microseconds: the median of three runs on a quiet machine. The Java client decodes
its records. The HTTP and Redis callers are bare sockets that don't parse the values. A 1 KB record has 128 floats, and a 15 KB
one 256.

| Call | Values | Java p50 | p99 | HTTP p50 | p99 | Redis p50 | p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| Get | Bytes, 1 × 1 KB | 155 | 879 | 331 | 2,389 | 257 | 1,509 |
| | Bytes, 100 × 1 KB | 300 | 1,425 | 630 | 2,439 | 650 | 2,527 |
| | Bytes, 1 × 15 KB | 154 | 821 | 322 | 1,635 | 300 | 1,247 |
| | Bytes, 100 × 15 KB | 1,751 | 3,677 | 3,977 | 11,431 | 3,343 | 7,819 |
| | Records, 1 × 1 KB | 147 | 739 | 297 | 1,273 | 282 | 1,251 |
| | Records, 100 × 1 KB | 487 | 1,469 | 1,704 | 3,655 | 1,906 | 3,435 |
| | Records, 1 × 15 KB | 158 | 725 | 333 | 1,356 | 343 | 1,557 |
| | Records, 100 × 15 KB | 2,533 | 4,927 | 6,043 | 9,607 | 6,695 | 11,679 |
| | The same, compressed | 2,657 | 3,897 | 6,071 | 10,431 | 6,771 | 10,863 |
| Get one field | Records, 100 × 15 KB | 325 | 1,311 | 597 | 2,747 | 813 | 3,009 |
| | The same, compressed | 2,335 | 3,935 | 2,461 | 4,499 | 2,847 | 5,335 |
| Set one field | Records, 1 × 15 KB | 6,015 | 18,671 | 7,547 | 21,023 | 6,575 | 17,759 |

The second hop about doubles a get's time. The widest gap is printing floats as JSON, at 44 ns each: score on the server, or project
the embedding away, where the caller doesn't need it. A view of a compressed record costs the server about 20 µs. Partly
updated records [cost more](../docs/guides/streamed-writes.md).

## Scoring

    ./tarn bench peers --shape score-100x15KB

One server core scores 100 of 100,000 records a request, with Zipf 0.99 and 1,000 updates a second. A record has 15 KB, of
which a 256-float embedding comes last. Valkey returns the whole records, or, in the row `score-100x1KB`, embeddings that
are stored under keys of their own. Each score is checked.

Candidates a second with p99 under 5 ms, in two runs on 8-core machines. A third did not end within five minutes.

| Tarn, scoring | Valkey 9, whole records | Ratio | Valkey 9, embeddings apart | Ratio |
|--:|--:|--:|--:|--:|
| 1,819,250 | 221,000 | 8.2 | 1,200,310 | 1.5 |
| 663,530 | 108,590 | 6.1 | 693,130 | 0.96 |

Tarn's figure includes taking in 15 MB of updates a second, as does Valkey's for whole records.

The first score or projection of a record of 2 KB or more reads and checks all of it. Later ones read only the bytes that they
need, and check those against a checksum that the server remembers. That table takes up to 48 MiB, and a sixteenth of the heap
at most, for up to 2 million pairs of key and fields. Records under a partial update or a time to live are always read whole.

Servers sum with the JDK's Vector API, which makes the JVM log one warning about an incubator module at the start.

## Stores

One run of `dev.tarn.store.StoreBenchmark`, in the `store` module's test classes, for release 0.1.0 and not since. It had `-Xmx3g`
on JDK 25, on a 32-core AMD EPYC virtual machine that other work loaded heavily, and all data was in the page cache. Look-ups in
today's stream index have not been measured apart.

Million look-ups a second on one thread, in batches of 100 with Zipf 0.99, with each key hashed and each value checked and
copied out. Median and range of five passes:

| Values | Keys | Found in the base |
|---|--:|--:|
| 256 B | 2 million | 2.7 (2.5–3.6) |
| 1 KB | 1 million | 1.7 (1.7–1.7) |

A stream store of 5 million keys with 200 B values, then 15 million uniformly random overwrites:

| Figure | Result |
|---|--:|
| Peak disk over live bytes, compaction's output included | 2.06 |
| Bytes written over bytes applied, the first load included | 1.22 |

## A mass rebuild

The controller [admits rebuilds](../docs/internals/controllers.md#placement), most endangered partition first, and each server
[paces its copies](../docs/internals/servers.md#budgets) by its reads' latency and its stream's lag.

    tarn chaos rebuild-storm
    TARN_UNLIMITED_BUDGETS=true tarn chaos rebuild-storm

One region is drained and loses its servers' disks, and each other region loses one: 391 replicas and 12.8 GB. Reads of
100 keys of 1 KB rise from 2,000 to 3,000 a second, beside 1,000 writes a second and one push of 200 MB after another.
Each server of the region that is read has two cores, the load generator has eight, and all else shares the rest.

| | Target | With budgets | Unlimited |
|---|---|---|---|
| The rebuild takes | | 39 s | 18 s |
| Failed reads | None | None | None |
| Read p99 before | | 0.6 ms | 1.2 ms |
| Read p99 in the worst 10 s from the drain on | 5 ms | 1.1 ms | 8.3 ms |
| Save to readable, p99 and longest | 2 s, 10 s | 0.4 s, 0.4 s | 0.4 s, 0.4 s |
| A save's p99 in the worst 10 s; 0.5 s before | | 0.7 s | 1.2 s |
| The longest lag that a read reported | | 1.8 s | 2.4 s |
| Bytes that rebuilds read from the log | None | None | None |

The unlimited run had 30 of the cores, and an earlier build.

## An idle rebuild

    tarn chaos rebuild-speed

One server with 1.8 GB is wiped. The target is 70% of the rate at which its files cross one loopback connection into a
synced file. The time runs from the new process's first replica until all serve, with copies from three peers at once.

On 22 cores it ran at 773 MB/s, which is 98% of the plain copy's 792.

## Overload

    tarn chaos overload

One region's four servers share one core, so that the same machine can overload them. The sustainable rate is the last
with a median under 5 ms. The peak is what they answer when offered four times that.

| | Target | On 22 cores |
|---|---|---|
| Peak | | 1,146,000 keys/s |
| Goodput at three times the peak | 85% | 100% |
| The servers' memory, before and after | Flat | 2.7 and 2.7 GB |
| p99 from 5 s after the end, at 0.3 times the sustainable rate | 5 ms | 1.8 ms |
| A quiet dataset's p99, while the loud one sends three times the peak against a quota | 5 ms | 4.7 ms |

No read failed in either of the two p99 tests. The quota is a quarter of the sustainable rate.

## A hot key

A key's reads are spread over its replicas by their calls in flight. Once a single-key read has taken 2 ms, the client lets
later reads of that key share the answer that is on its way, for as long as they keep overlapping. A read shares only
an answer that suits its session, and its lag counts from when that was asked for. Batch-gets and views don't share.

    tarn chaos hot-key

Half of 100,000 single-key reads and 1,000 writes a second are of one key. No read failed, and p99 was 0.5 ms in the worse
10 s, against a target of 5, on 22 cores. Three replicas can carry that rate unaided; a key that they could not is tested
only on a simulated clock.

## A sick server

The client [hedges a late part, and avoids its server](../docs/internals/routing.md) until a probe is answered in time.

    tarn chaos sick-server

3,000 reads of 100 keys of 1 KB a second, beside 1,000 writes, on 22 cores. Each fault begins within its 10 s window. No read failed.

| One of four servers is | p99; target 5 ms | p99.9; target 20 ms |
|---|---|---|
| Well | 0.57 ms | 1.0 ms |
| Paused for 7 s | 0.58 ms | 1.2 ms |
| Limping for 7 s: it runs for 10 ms in every 50 | 0.69 ms | 1.4 ms |
| Killed | 0.59 ms | 1.3 ms |

A new process's first read of 100 keys, straight after `connect`, took 3.7 to 5.6 ms in five trials, and up to 14 ms on a busier
machine. That **misses** the scenario's 5 ms, and fails it.

## Faults

With `./tarn chaos NAME --seed 2`, on a heavily loaded machine. Every run kept all eight promises.

| Scenario | Failed reads | Must also hold | Measured |
|---|---|---|---|
| `leader-pause` | 0 of 7,676 | Updates flow within 3 s | 1.5 s |
| `handover-pause` | 0 of 18,018 | The same, at 10 moments of a handover | 2.0 s at most |
| `rollout-pusher` | 0 of 7,749 | A dead push is never served, and the next works | At all 5 stages |
| `rollout-leader` | 0 of 10,848 | The push completes | 2 to 3 s after the death |
| `rollout-controller` | 0 of 13,684 | The push completes | 4 to 5 s |
| `rollout-region` | 0 of 33,409 | The push completes | 7 to 19 s |
| `region-loss` | 0 of 15,201 | Writes resume within 8 s; a push completes; the empty region catches up before it answers | 6.7 s; recovery 16 s |
| `region-behind` | 0 of 12,344 | The same, back two versions behind | 6.1 s; recovery 11 s |
| `region-cut` | 588 of 14,356, all `SESSION_AHEAD` | It acknowledges no write, and its lag grows; others' writes resume within 8 s | Lag 45 s at the end; 6.3 s; recovery 5 s |
| `one-way-cut` | 98 of 12,827, all `SESSION_AHEAD` | Writes resume within 8 s | 4.2 s and 3.7 s |
| `power-loss` | While all is down | Every saved write is there | Recovery 19 s |
| `power-loss-empty` | While all is down | The same | Recovery 26 s |
| `power-loss-old` | While all is down | The same | Recovery 20 s |
| `servers-wiped` | While all servers are down | All comes back, and nothing reads as absent | Recovery 8 s |
| `controllers-down` | 0 of 8,456 | New clients start; updates go on when a leader dies | 0.2 s; no write failed |
| `log-down` | 0 of 10,205 | New clients start | Recovery 11 s |
| `corrupt-file` | 0 of 5,295 | The damage is noticed, and repaired from a peer | Noticed in 0.8 s and 6.7 s |
| `disk-full` | 0 of 11,900 | A push completes; the node recovers | Recovery 1 s for a server, 6 s for a log node |
| `malformed-record` | 0 of 3,396 | All skip them alike, and count them | 3 of 3 in each region |
| `region-drain` | 0 of 2,920 | Clients leave and return within 2 s | 0.3 s and 0.4 s |
| `server-drain` | 0 of 3,660 | The same | 0.2 s and 0.5 s, in the short form |

`./tarn chaos random --seed 1 --minutes 30` kept all eight promises, on 8 cores. It ran 89 rounds, with
423,147 reads answered and 106,198 writes saved, and recovered from each round within 28 s.

After everything went down during a burst that overloaded one partition, that partition answered again within 18 s. Its
other replicas then copy under their [budgets](../docs/internals/servers.md#budgets), and took up to 93 s to be ready.

Measured for release 0.1.0 and not since, that worst case stalled writes for 4.4 to 6.6 s in 30 rounds of `RegionLossIT`, 5.4 s at the median, and none failed. It has
three log nodes a region on loopback, and about 500 writes a second. [`tarn chaos region-loss`](figures-0.2.0.md#under-faults)
measures the stall with delay between regions.

## Peak reads

Batch-gets of 100 keys from one dataset of a million 1 KB values (`scale-small.toml`), Zipf 0.8, every answer checked, with
no stream. One region had one-core servers in three zones, and 5, 10 or 50 generators of 4 cores. The rate rose by a
quarter every 10 s. Each row is one run, on [these machines](#the-measured-clusters).

| Servers | Replicas | Messages per key | Keys/s a server at p99 under 5 ms | Under 15 ms | Under 50 ms | Bare echo: under 15 ms | Under 50 ms |
|---|---|---|---|---|---|---|---|
| 12 | 3 | 0.040 | 63,000 | 80,000 | 80,000 | 63,000 | 100,000 |
| 12 | 6 | 0.020 | 160,000+ | 160,000+ | 160,000+ | | |
| 40 | 3 | 0.141 | 16,000 | 32,000 | 63,000+ | 32,000 | 63,000+ |
| 40 | 4 | 0.114 | 20,000 | 32,000 | 63,000 | 32,000 | 63,000 |
| 40 | 10 | 0.040 | 63,000 | 80,000 | 80,000 | | |
| 200 | 3 | 0.520 | None | 5,000 | 8,000 | 4,000 | 8,000 |
| 200 | 15 | 0.142 | None | 25,000 | 32,000 | | |
| 200 | 20 | 0.114 | None | 25,000 | 32,000 | None | 40,000 |

A plus marks the last step tried. No answer was wrong, and reads failed in one step only: 160,000 keys/s with 10 replicas on 40
servers. The build had no [admission in the client](../docs/internals/servers.md#overload).

**From 40 to 200 servers, a server keeps 78% of its peak if the replicas grow with the cluster,** which keeps its share of
the data the same. That is at 15 ms, and just short of the 80% aimed for; at 50 ms it keeps about half. **With three
replicas throughout it keeps 16%.** The peak follows the messages: these machines' tunnels carry 2,500 to 4,500 a second for
each server, and the echo does no better. [The journal](fan-out.md#the-curves) has the curves.

## The measured clusters

All machines were small AMD EPYC virtual machines with 4 GiB a core, whose speed varies by up to a factor of two. Their
traffic passes through tunnels that use their own cores. **The tunnels dominate every latency and peak on this page:** a
round trip takes 1 to 3 ms, and at 3 × 200 a server that was 40% busy spent 9% in Tarn. Each figure is from one run.

Except at 3 × 12, the histories and the power loss below ran with three replicas, on builds without slices. The power loss
also predates the log disks' inventory, which has [a run of its own](figures-0.2.0.md#power-loss).

| A region had | 3 × 10 | 3 × 40 | 3 × 200 |
|---|---|---|---|
| Log nodes | 2 of 2 cores | 3 of 4 cores | 9 of 4 cores |
| Load generators of 4 cores | 1 | 4 | 32 |
| Round trips to the others | 70 ms | 30, 50, 80 ms | 30, 50, 80 ms |
| One version | 1.7 GB | 6.7 GB | 33.7 GB |

Servers had one core and `TARN_JAVA_OPTS="-Xms1g -Xmn400m -XX:+AlwaysPreTouch"`. They stood in three zones. The datasets
were `scale-small.toml` and `scale-large.toml` of `bench/workloads`, with keys, partitions and rates in proportion to the
servers, and a third for four recorders.

| For each server | Measured | Full system | |
|---|---|---|---|
| Data in one version | 0.5 GB, half in each dataset | 60 GB | **120 times less**, so all of it was in memory |
| Reads | 2,667 keys/s, and 4,000 with a region away | The same | Four fifths were of 1 KB, 100 at a time; the rest of 15 KB mean, 1 to 20 at a time. Zipf 0.8 |
| Updates | 100/s of 1.7 KB mean | 100/s of up to 15 KB | 9 times fewer bytes |

## One history at 3 × 200

| Second | Event |
|---|---|
| 30 | Both datasets are pushed again under the stream. They are served after 86 and 103 s |
| 140 | 10 servers in each region, the leaders of about 30 partitions, pause for 20 s |
| 180 | West is drained, and its load moves to the others |
| 190 | 15 servers in each other region die with their disks. All but 19 of their 270 replicas are rebuilt by second 290 |
| 290 | West is restored. Its load returns at 300 |
| 320 | All of west freezes and is then cut off, for good. A whole zone, one replica of every partition, dies in both others |
| 370 | The dead servers of those two start again |

**Every promise was kept**, with no excused time: 84,644 recorded reads, 285,444 checks of Saved, and the replicas of the
recorded dataset alike at the end in both surviving regions. The two large datasets were not compared replica by replica.
Of their 655 million keys read and 8 million writes, none failed and none was wrong. The oldest saved write that a
recorded read lacked was 3.1 s old. The same history at 3 × 40 kept every promise too.

[The journal](scale.md#the-history-at-3--200-window-by-window) has each 10 s window. In none is the reads' p99 under 5 ms,
and neither is that of the bare echo, which ran on the same machines at the same rates with no faults:

| p99 in ms, best to worst window | Echo, usual load | Echo, 1.5 times | Tarn, usual load | Tarn, 1.5 times |
|---|---|---|---|---|
| 3 × 200, 100 × 1 KB | 42–52 | 50–56 | 20–43 | 33–72 |
| 3 × 200, 1–20 × 15 KB | 22–23 | 32–35 | 15–33 | 26–58 |
| 3 × 40, 100 × 1 KB | 13–19 | 15–23 | 9–29 | 9–21 |
| 3 × 40, 1–20 × 15 KB | 9–10 | 11–14 | 8–23 | 8–17 |

Tarn can beat the echo because it hedges. At 3 × 200 every window of the small values is within 1.5 times the echo's median
window at that load. Of the large values 40 of 41 are; the one in which the region and zone were lost is 1.7 times.

| Also measured | 3 × 40 | 3 × 200 |
|---|---|---|
| Longest stall of writes at the loss of a region | 11.5 s | 4.9 s |
| Worst window's save-to-readable p99 | 1.4 s | 1.8 s |
| A push beside no reads and with no delay between regions | 23 s | 48 s |
| A push beside the load | 54 s | 103 s |
| Active controller's machine, busy | 8 to 26% of one core | Under 15% of two |

The 11.5 s exceeds the 8 s aimed for. That region led Kafka's quorum, and the build had a slower
[failover](../docs/internals/log.md) than today's.

A [history with slices](scale.md#one-history-with-slices-at-3--12) at 3 × 12 kept every promise too, while the dataset's
number of replicas changed and a region was lost.

## Power loss

At 3 × 10, under 400 recorded writes a second, every log node, server and controller lost power within 2.3 s, log nodes
first, and with it all that was not synced. That was done three times in one history. Before the second and third, one
region was cut off for 14 s, so that the last writes were saved only in the region about to be spoiled and one other.

| Then | Writes were being saved again after |
|---|---|
| All start again | Under 20 s |
| One region's disks are empty, and it starts before the only whole one | Under 30 s |
| One region's disks are copies from 90 s earlier, and it starts before the only whole one | Under 30 s |

None of the 96,762 saved writes was lost, no operator was needed, and every promise was kept; Served and Fresh were
excused around each outage. The old disks were copied files, not a rollback of the block device.

With 70 ms between all regions the log was stable: save p99 was 0.45 s, and under 1 s during a full-speed push, while
save-to-readable p99 stayed under 0.7 s. With only two log nodes a region a push shares connections with the streams,
and a push from more connections raised the reported lag to 6 s. Use three or more.
