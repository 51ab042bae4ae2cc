# Trying to break the new read path, the spans and the wait for feeds

A tester who wrote none of the code, a model, had 50 minutes on five cores of a crowded machine. So nothing here says anything about timing.
The scripts are in `trials/bugs/`, and run from a checkout's root as the earlier ones do. This is not the last check of the promises that the round still needs.

## Finds

All three came from reading the code. No load found anything.

| Id | What happened | State |
|---|---|---|
| [S1691](bugs/S1691-one-member-opens-after-a-loss.md) | After an accepted loss, one process of a consumer group reopened the dataset while another had yet to send its messages again. A saved write of 3 then read 2 | Fixed. The script failed on `0021a5b2` and passes after `aac9ace8`. With `CONTROL=1 QUIET=1`, a group that has nothing to send again still opens the dataset |
| [W1690](bugs/W1690-debezium-placeholders-were-saved.md) | `--unwrap debezium` saved five forms of PostgreSQL's placeholder over real values | Fixed. The script failed and passes on the same two commits. The events were made by hand, from Debezium's source |
| W1692 | The `explain` of 0.5.0 takes a put that the log has shrunk for a malformed record. It exits with 0 and gives the right value, but lists no such write | No change can reach the old program. The page on upgrades now says so |

## Tries that showed nothing

`lists_and_spans.py` keeps a model of every kept version. After each step it compares gets, lists and ranked lists with that, in one session that moves between the gateways.
Values have 40 bytes to 400 KB, and most are alike, so that spans form. Seven runs compared 4,041 gets and 7,470 lists, and checked the values of 54,000 more reads.
`tarn verify` agreed after each. With `PLANT=1` the comparison failed, as it should.

| Seed | Commit | Cluster | Steps besides writes | Faults |
|--:|---|---|---|---|
| 1 | `0021a5b2` | 3 × 3 servers | Pushes, rollbacks, growth, an erasure | 7 servers killed or wiped, 5 pauses of gateways, a log node killed |
| 2 | `0021a5b2` | The same, with checkpoints every 20 s | Patches, a rollback, growth, an erasure. Both pushes were refused | Those of seed 1 |
| 3 | 0.5.0, then `0021a5b2` | One region of 12 servers | Pushes, patches, rollbacks and backups, by both releases' commands | An upgrade by kills with some wipes, `dataset scatter`, then 14 wipes and 5 kills |
| 4 | `0021a5b2` | The same, with a time to live | Restores, patches, pushes, rollbacks | Those of seed 3, for part of the run |
| 6, 7, 8 | `bd662acf` | 3 × 2 servers, with TLS | Restores, 21 erasures, checkpoints. Seeds 7 and 8 had trims | Log nodes: 14 kills, 6 pauses, 3 wipes. All of east's servers wiped 12 times |

| Script | What it tried | Result |
|---|---|---|
| `mixed_replies.py` | Six Java clients read values of 12 bytes to 3 MB from servers with 32 MB for data, while clients and servers were paused and clients closed with reads under way. Once plain, and once with TLS from the ahead-of-time caches | 763,742 and 810,529 values were right in every byte, and none was wrong. In the plain run, one server took 87% of its keys from disk. No fault was planted |
| `list_corners.py` | Lists with ten types of key and field, escapes, defaults, renamed fields, a held push, an erased prefix, expiry, event order and labelled writes | All had the expected rows and order |
| `restores_that_compress.py` | Restores that now compress, with exact sums, write ids, unfinished rows, ordered deletes and values that look like zstd. A compressed push from a pipe | Each read as its source did, also after more writes and a second restore. Expiring values expired, but the script can't tell whether those were compressed |
| `restore_with_expiry_and_a_feed.py` | Whether a restore that closes a dataset shuts out its own expiring values | It doesn't |
| `purge_within_a_span.py` | A key whose puts begin spans is erased by a user who has only that right, and is written again | Once it was purged no file had the key, and a server that was rebuilt from the log had all other rows. That user could not read, write or roll back |

**A wrong assumption.** The first five runs gave every write an id. The fifth turned out to have had no trim, probably since ids are remembered for 10 minutes, and the earlier four weren't checked.
`NO_IDS=1` brought trims. A short test of trims should look at the log's start.

**Seen and [followed up later](growth.md#the-count-of-streamed-keys).** After two growths, a push's check counted 417 streamed keys in a dataset that had at most 192. It refused the push until that was confirmed.

## Read, and not tried

The links' shared buffers, the queue's copies of requests, the client's hedges and its reuse of popular keys, and rebuilds from several peers showed no hole on reading.

## Not tried

- Whether lag is ever understated, above all for a label or a kept version while the controllers are away. No try cut the network, and none checked that a session which only reads goes forward.
- A real overload of the queue. Only a few dozen reads failed as overloaded.
- Spans, lists or kept versions through an accepted loss, and an export of 0.5.0 after one. Spans after `f5caae8a`.
- Scattering in three regions, and whether seed 3's scattering ended. Its bases were too small for a rebuild to need several peers.
- Lists near 10,000 keys or past the heap's share, several datasets in one call, canaries, scores and `--keep-patches`.
- Spark, Python, Redis, embedded readers, a real Debezium connector, Debezium in Avro, and a stale ahead-of-time cache.
