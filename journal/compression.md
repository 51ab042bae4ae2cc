# Compression: the dictionary lives in the base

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
