# Compression: a push's dictionary lives in its base, and the stream's in the log

At 15 KB a value, a server's time goes to moving bytes, so sending fewer is the only large gain. A trial
(`trials/run ZstdTrial` at commit `3dde0a3`, zstd at level 3) showed what a trained dictionary adds:

| 15 KB records | Coding | Ratio | µs to compress | µs to decode |
|---|---|--:|--:|--:|
| Named features | zstd | 2.85 | 70 | 23 |
| | With a 110 KiB dictionary | 4.29 | 49 | 20 |
| Ids and floats | zstd | 1.06 | 24 | 18 |
| | With a dictionary | 1.07 | 29 | 18 |

The last rows are why a value that shrinks by less than an eighth is stored as it is. The product's are among
[the figures of 0.1.0](figures-0.1.0.md#compression).

## Where the setting and the dictionary go

| Option | Against it |
|---|---|
| A dataset's setting | It can change between a push's start and its activation, and a rollback brings back a base of the old setting |
| The manifest, in the control state | Two kept versions of 100 datasets are 22 MB, which every server and client copies. The whole state of 4,500 servers was about 3 MB. And a reply can come from a version that the client's state doesn't show yet |
| A reserved key | It takes a key from the user, spoils the key counts, and a second get may read another version than the first |
| **The first block of each partition's batch log** | 110 KiB a partition, beside gigabytes |

We chose the last. No manifest counts the block, so indexing, digests and export skip it as they do a failed task's blocks,
and rebuilds copy it with the rest. There is no setting to race the version: the base says what it is. A client asks a replica
only when a base value starts with zstd's magic number, so plain datasets pay one comparison a value.

## Training

Tasks could each train on their first rows, and let the log's order elect one dictionary. That saves the sampling pass, but the
smallest task would win, and a thousand tasks would put 110 MB of losers in one partition. So the pusher samples first. Spark
shows a data frame to a writer only in its older kind of write, which is why `CompressedWrite` is one.

## What it doesn't save

- **Views decode on the server**, about 20 µs a record. Compressing fields apart would avoid that; we didn't try it.

## Streamed puts

These stayed plain at first, since all versions share them and so they can't use a version's dictionary. We underrated that:
updates aimed at the popular keys soon supply most answers. After 15 s of 1,000 a second, a key cost 10.7 KB on the wire where
it had cost 3.6. Without a dictionary, on a shared machine:

| 15 KB of an embedding and named features | Ratio | µs to compress |
|---|--:|--:|
| **Level 1** | 2.82 | 59 |
| Level 3 | 2.83 | 74 |
| Level 6 | 2.91 | 202 |
| Level 12 | 2.98 | 1,242 |

| Option | Against it |
|---|---|
| Kafka's compression of batches | It ends at the leader, and saves nothing in the feed, the stores or replies |
| A dictionary for each dataset, about 4.3 times | It would put samples of users' data in the control state, which all copy, and which outlives those rows |
| A new kind of entry | Every path that copies an entry unread would need to know it, and so would deltas, parts and checkpoints |
| zstd's magic number as the sign, as in a base | Users store zstd frames, and stores of 0.1.0 hold them plain |
| **A mark of eight bytes in the value** | A value that happens to start with it must be packed, whatever it costs |

A leader unpacks each value once to check it. Refusing to pack past a ratio of 32 would bound that work, but leave the sparsest
vectors plain, so they are padded instead. We first unpacked at checkpoints, which undid the gain for a dataset that is only
streamed; bases now take packed values too.

## A dictionary for the stream

The stream is 87% of the bytes between regions and four fifths of the log, and it shrank 2.8 times where a push shrank 4.3. The hard part is not the coding but the dictionary's life.
`trials/StreamDictionaries.java` showed that training is needless. These are the same records of 15 KB, in one run on shared cores.

| Dictionary | Level 1 | Level 3 | Level 5 |
|---|--:|--:|--:|
| None | 2.82 | 2.83 | 2.89 |
| One earlier record | 3.54 | 3.68 | 4.11 |
| Four earlier records | 3.68 | **4.18** | 4.68 |
| Eight | 3.70 | 4.25 | 4.70 |
| 48 KiB trained on 256 records | 3.75 | 4.27 | 4.75 |
| µs to pack, with four records | 57 | **47** | 131 |

Five designs were thought through, and only the last was built.

| Design | Against it |
|---|---|
| One dictionary for a dataset, in the control state or a topic, from writer to reader | The write right excludes reading, and a dictionary is pieces of other writers' rows. Stores, deltas, checkpoints, backups and the clients of 0.5.0 would all have to know it. An erasure must retire it, which needs a fence against late writers |
| The served push's dictionary | The same, and its push would have to stay for two more nights. A dataset that is only streamed has none |
| A dictionary that ends at a time on the log's clock | A record past the end is acknowledged and doesn't count, which breaks a feed's chain of marks and a sequence's order. If log nodes refuse it instead, a step of the clock fails writes |
| Each writer trains its own, and appends it to each partition | Copies for writers times partitions. It carries a key's bytes into other partitions and later times, which a purge would have to follow. The trim must lag by a time |
| **The partition's leader stores a put against the puts just before it** | The log node unpacks and packs each put once more, and so does each region's leading server. Stores and replies stay at 2.8 |

The leader assigns the offsets, so there is no race with a trim, no lease and no clock. The one rule is that **the log never starts inside a span**. Its meetings:

| With | What happens |
|---|---|
| A trim | The leader ends the open span, reads on from the mark to the first tag, and trims to that span's start. A node erases only up to a start that a leader chose, so a wrong trim can still be undone |
| A rollback | It reads nothing below the trim mark |
| A rebuild or a takeover | The cursor meets a put whose dictionary it lacks, and reads the span once from its start |
| A restore, a backup, a checkpoint, a growth | They read stores, which never see the form |
| An erasure | The dictionary is ordinary records, which go with the trim. An erasure ends a span, so a trim past it leaves nothing earlier. A later write of the key can stay for one more trim, and the purge waits for it |
| An accepted loss | The log loses only ends, and a dictionary comes before its users. A new epoch begins a new span, and each tag has a checksum of the dictionary |
| Release 0.5.0 | Spans wait for format 6. Its clients and embedded readers get what they always got. An export after a loss fails on such a put. Its `explain` gives the right value, but leaves the put out without a word ([W1692](tests-of-the-read-path.md#finds)) |

A put that can't be restored is never skipped: the cursor fails as it does for a truncated log. A put is padded to a quarter of its packed size, since fetches and budgets count the log's bytes.

In `tarn bench bulk --only busy`, a follower wrote 38 MB/s with these records and 152 with random ones, which is a quarter. [busy-log.md](busy-log.md) has the leader's cost.

**Found on the way.** A reviewer found [S1700](bugs/S1700-span-goes-on-after-a-failure.md). zstd-jni won't close a dictionary that a kept context still has, so the first version leaked its tables. An end-to-end test's log showed that.
The simulated user's new long puts shifted its seeds, which showed three flaws of the tests themselves, listed in [changed-fault-tests.md](changed-fault-tests.md).

**On real nodes,** [an independent tester](tests-of-the-read-path.md), a model, has tried spans, and lists what it left out. The simulation shares only `dev.tarn.log.span` with the log node, and not `SpanBatches`.

**Left to try.** Level 5 would save another 11% for 85 µs a put. A server could keep its own spans in the stream store, but a reader needs one value alone, so replies would need a dictionary for each client.

## Pushes by default

A push is compressed if its first 8 MiB average 4 KiB and shrink to half. A few of the values stand in for the dictionary, so a push that stays plain pays for no training.
These are µs of CPU for a key of 15 KB, from `tarn bench dense --cores 2 --gigabytes 1.5 --tls --steps updates`, one run each on a crowded machine.

| `--values` | Keys/s answered | From the disk | Server's network threads | Its stream's threads | Server in all | Clients |
|---|--:|--:|--:|--:|--:|--:|
| `plain_features` | 19,800 | 42% | 23.2 | 2.7 | 36.2 | 38.1 |
| `features` | 16,200 of 20,000 | 34% | 8.2 | 11.5 | 28.5 | 56.9 |

So compression moves about 15 µs a key from the server to 19 at the client, and takes a quarter of the disk. The main job counts the server's cores, and bytes are most of the bill, so it is on.
The second run's clients ran out of their two cores, which they shared with the log, so neither row says anything of the tail. The stream's threads pay for unpacking and packing each put, about 120 µs.
They unpack it a second time to check it, which could go.

[The main job](#what-it-costs-the-main-job) was measured later.

**The limit of 4 KiB is calculated, not measured.** Unpacking 1 KB takes 2 to 3 µs, which is several times what a server spends on such a key. `tarn bench savings compression` compares 1, 4 and 15 KB from memory, but its one run was overloaded and void.
Projections and scores were not measured again.

Spark's sampling tasks first returned up to 8 MiB each. With sampling on by default, `SparkWriteIT` failed: a result of over 1 MiB goes through the block manager, and that fetch failed there. A task now returns 896 KiB at most.

## What it costs the main job

Compression became the default before any read of 100 values had been timed with it. By calculation it added 2 ms to a budget of 5.

### The level

Level 3 was only zstd's default. We expected a low or negative level to unpack fastest, and with a dictionary the opposite holds: unpacking costs by the number of matches, and a harder search
finds fewer and longer ones. These are from `trials/ZstdLevels.java`, on the benchmarks' records of 15 KB and shared cores. The time to unpack is the median of 21 turns.

| With a trained dictionary | Ratio | µs to pack | µs to unpack |
|---|--:|--:|--:|
| Level -5 | 2.55 | 57 | 21.5 |
| 1 | 3.70 | 52 | 23.8 |
| 3 | 4.33 | 56 | 17.9 |
| 6 | 5.23 | 146 | 15.6 |
| **9** | **6.02** | 240 | **12.6** |
| 12 | 6.07 | 423 | 12.4 |
| 19 | 6.07 | 3,919 | 12.7 |
| *Without one:* level -1 | 2.53 | 43 | 14.2 |
| Level 1, as the stream has it | 2.76 | 48 | 20.1 |
| LZ4's slow compressor | 2.33 | 227 | 4.5 |

Those records flatter the level. Two other inputs, cut into values of 15 KB, gained fewer bytes and no time:

| | Ratio at level 3 | At 9 | µs to pack | µs to unpack |
|---|--:|--:|--:|--:|
| Python's source files | 4.13 | 4.78 | 110 to 476 | 25.3 to 25.2 |
| Generated lines of JSON | 5.89 | 6.43 | 71 to 518 | 16.3 to 19.0 |

**Pushes now use level 9,** which needs no new format. A core then packs 30 to 64 MB/s in place of 140 to 270, so 30 TB take at most 290 core-hours a night. That is a few dollars,
against 8 to 28% of a base's bytes on nine servers, three log nodes and the links between them. It is noticed where one small machine pushes a large file, and a checkpoint's writer pays it for each streamed row.
A base that has lost its dictionary to an erasure stays at level 3.

LZ4 would be nearly free to read. It would need a new form in bases, clients and views, and has 2.6 times the bytes, so it was not built.

### A wide read

`tarn bench clients wide --servers 501 --seconds 12`, with `trials/wide-compressed.patch`, which gives the stand-ins compressed records and counts the reader's unpacking and checking. One client thread reads 100 values of 15 KB over TLS.
One run each, in turn, on a quiet 32-core virtual machine. The host took 0.2 to 0.9% of the cores' time, so the p99s don't rank the three.

| Values | Bytes a key | The reader's µs a key | A C client's, which doesn't unpack | p50, calm | p99, calm and with stalls |
|---|--:|--:|--:|--:|--:|
| Plain | 15,386 | 29.9 | 22.7 | 3.0 ms | 6.6, 9.0 |
| Level 3 | 3,692 | 44.1 | 14.6 | 4.5 | 6.4, 13.4 |
| Level 9 | 2,720 | 38.2 | 12.9 | 3.8 | 11.4, 8.6 |

So the old default cost a read 1.5 ms, and the new one costs 0.8. Fewer bytes to receive and decrypt give back about half of what unpacking takes. This link is loopback, which flatters the plain values:
on a client's link of 10 Gbit/s, 1.5 MB take 1.2 ms, and 270 KB take 0.2. By that arithmetic compression is level there, and ahead on any slower link.

### From the disk

`tarn bench dense --tls --gigabytes 2 --steps updates`, with the same patch for reads of 100 keys. One server of four cores answers all 100, at 39,000 keys a second beside 3,000 updates. Both ran once, side by side on one quiet machine and its one disk.

| `--values` | From the disk | The server's µs a key | Of those, network threads | The stream's | The clients' | p50 | p99 of each window |
|---|--:|--:|--:|--:|--:|--:|--:|
| `plain_features` | 43% | 27.0 | 18.0 | 4.9 | 28.3 | 4.7 ms | 10.3, 9.7 |
| `features`, level 9 | 23% | 24.7 | 8.4 | 11.6 | 45.2 | 5.6 ms | 13.2, 13.0 |

The clients' figure includes the writer's packing, about 4 µs a key. Neither row holds 5 ms, since one thread at each end handles a whole read, and reads come at random. So this compares the two, and is not the main job's tail.

### The default stays on

Compression costs a read of 100 values 0.8 to 0.9 ms at the median over loopback, from memory or from the disk. It halves a server's CPU for reads and its disk reads, and leaves a sixth of a base's bytes.
The main job counts the server's cores, and with reads of 1 to 20 keys the delay should be about 0.1 ms. An application that reads 100 large values within 5 ms over a fast link can push without compression, or take the values on several threads, since each is unpacked when it is taken.

**The stream now takes back most of the server's gain** at this mix: each put costs 140 µs to leave its span and be checked. Keeping the leader's packed form, or checking without a second unpacking, is the next step.
