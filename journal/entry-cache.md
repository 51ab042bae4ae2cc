# A cache that fits small rows

## The problem

An entry took a chain of 2 KiB pages, and 200 bytes of heap for Caffeine. With 120 million rows of 34 bytes, a cache of half the data's size
left 84% of the reads on the disk, and collections took 16 to 27 ms every 2 s. A shard that changed its size started empty, and only one did so in each
round, so the cache could not give memory back quickly.

## Options

| Layout | Result |
|---|---|
| Smaller pages | Not built. A 15 KB row would be hundreds of scattered pieces |
| Size classes, as in memcached, which was the proposal | Not built. Rows of 5 to 25 KB need about 37 classes for 3% of waste, and slabs would have to move between classes as datasets come and go |
| Entries that never move, with holes between them | Not built. Holes were estimated at 15 to 20% |
| **A ring, in which an entry is dropped or moved when its turn comes** | Chosen. It wastes nothing between entries, at the cost of about three copies for each one admitted |

A count-min sketch decides what goes in and what stays, as in TinyLFU. The bar moves so that three of four entries stay at each turn. An entry's header has 20
bytes, and its share of the hash table and the sketch about 10.

Shards have a fixed 8 MiB, and a consistent hash chooses among them. So the cache shrinks at once by dropping shards, and loses only their entries.

## Figures

One thread, one run each on shared cores. The cells are the share of reads that missed, and the time of a read with its offer.

| Traffic | Caffeine over pages | The ring | Without the admission margin | With a margin of 2 |
|---|--:|--:|--:|--:|
| 15 KB, an eighth cached, Zipf 0.8, 3.75% overwrites | 46.1%, 3.2 µs | **42.9%, 1.3 µs** | 42.6%, 1.6 µs | 42.9%, 1.9 µs |
| The same without overwrites | 44.2%, 1.9 µs | **39.1%, 1.4 µs** | 39.2%, 1.6 µs | 39.0%, 1.5 µs |
| 15 KB, even traffic | 89.5%, 1.9 µs | **88.1%, 0.8 µs** | 88.1%, 1.4 µs | 88.1%, 0.9 µs |
| 2 million entries of 34 bytes, a cache of half their size, Zipf 0.8 | 69.6%, 0.8 µs | **27.7%, 0.7 µs** | 27.6%, 0.5 µs | 27.9%, 0.6 µs |

The times are noisy. The margin matters only for even traffic, where it stops keys from going in and out for nothing.

**What it costs.** After the popular keys change wholly, the old ones hold their place until the sketch has been halved once or twice, which takes 24 reads for each
entry. In a test with 20 reads a row, 83% hit, and with 60 over 90%. A shard starts afresh if its rows become several times smaller or larger. Two keys of a shard that share 32 bits
of hash displace each other, which happens to a few in 100,000 small rows.

## Indexes first

The plan used to place a dataset's indexes all or none, and gave the cache whatever they left. A cached value is of no use while its index
page is on the disk, since the index says which entry is current. So indexes are now placed one by one, and the cache gets nothing until all fit.
