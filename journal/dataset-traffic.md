# Each dataset's traffic, and explaining a key

| Where the series come from | Why not, or why |
|---|---|
| Each server, with a label for the dataset | 4,500 servers, 100 datasets and a dozen buckets are 5 million series |
| Gateways and clients | Java clients read past the gateways, and nobody scrapes them all |
| **The active controller, from the servers' reports** | 13 series for a dataset in a region. Buckets add up, so the p99 is the region's, not its worst server's |

A server adds to three counters for a request. For hot keys, a table of 64 counters (Space-Saving) finds a key only above
1.6% of the reads. A plain sample of 1,000 keys, counted off the read path, finds one at about 0.5%, and needs no work but a copy.
Its rate follows the last window's traffic, so a quiet dataset shows its hot keys too.

No setting says that a dataset is pushed nightly, and one could not be added to those that exist. The alert takes four pushes
in eight days for that. A new dataset is therefore not watched in its first days.

`tarn explain` reads the log rather than a replica's store. The store has no append times, and compaction drops the writes
that lost, which are what one asks about. The price is a second statement of the rules, in `KeyHistory`, and a read of the
partition since its cut.
