# A delta for each cut

## The problem

In 0.1.0 the leader turned a `set` into a *composed* entry: the key's last put, with every field set since. So 5,000 small sets
on a 1 MB row made a chunk of 5 GB and killed every server, again at each restart. One set on each of 10,000 rows of 15 KB
made a chunk that no follower could fetch. A set past 48 MiB was skipped or not, by how far a replica had trimmed. All three were
reproduced on real servers. Counters could not be added at all: a composed entry would need every addition with its offset,
since a later cut may fall between any two.

## Choices

Only the last column of each row was built; the others were ruled out on paper.

| Question | Rejected | Choice |
|---|---|---|
| What a read finds | A chain of updates with a snapshot every so often: reads cost up to the chain's length, and a snapshot holds for one cut only | The feed keeps each write, and each replica folds a delta for each kept cut |
| Where deltas live | An off-heap heap with its own allocator and its own saving. RocksDB, which [lost](local-store.md) by 4 to 7 times | A second `StreamStore`. Position, recovery, compaction, the saved index and snapshots come with it |
| A 13 MB field | Inline, it is rewritten by every update. A pointer into the stream needs an index by offset, and dangles after a checkpoint | A numbered part beside the delta. A reader checks its offset, and starts over if it was overwritten |
| Schemas in the fold | A follower would stall at each new schema until its control state caught up | The leader stores a write as the delta of that one write, so folding needs no schema |
| The index's size | 24-byte slots with linear probing need a load of 0.8, where a miss walks 13 slots | A tag byte for each slot, as in a Swiss table, at a load of 0.785 to 0.89. The tags replace the filter |
| Saving the index | One file for the store goes stale with each compaction | A hint file for each finished segment, as in Bitcask |
| Telling histories apart | A running digest differs between replicas that started at different trim marks, and can't be checked inside a chunk | A fingerprint of each record, append time included, checked as Raft checks a term |
| What a checkpoint is | Merged rows as a new base cost 30 TB, count additions twice and forget deletes' times. Deltas appended to the stream log flood the live feed, and take twice the disk | A push of the deltas at a cut, lying over the base. It reuses the pushes' budgets, sealing and rebuilds, and costs a second probe for keys that only the base has |

A checkpoint's partitions are written and retried one by one, but still activated together, since that is what lets a session
and the trim mark move on with the rules that pushes already have.

## What went wrong

- **Dropping a set because its key was put later.** A set has an index slot of its own, under its fields' names, and that slot was left
  pointing into a deleted segment. The seeded comparison with a plain replay failed on 24 of its first 60 seeds.
- **Expiry and a clock that steps back.** A later fold can't ask the log's clock what it showed between two writes, as it forgets a peak
  once time has caught up. So each update of a dataset with a time to live carries the clock.
- **Migrating an expiry.** Format 1 stored "expired, then set again" as a delete and a set, and only what was streamed expires now. Such a
  store can't be told from one with a real delete, so it is fetched from the log again.

## Not done

Streamed values are not compressed; an entry's kind byte leaves room for that. Segments are still mapped, and written through the
page cache. Their frames chain by offset, so a reused file's stale frames would be refused.

## What format 1's partial updates cost

`tarn bench gateway` at commit `c2e11e6`, on 100 partly updated records of 15 KB, in microseconds. Each cost the server about
13 µs a read.

| Call | Java p50 | p99 | HTTP p50 | p99 | Redis p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Get | 4,111 | 8,751 | 7,475 | 12,727 | 7,783 | 12,455 |
| Get one field | 1,596 | 5,599 | 1,712 | 4,903 | 1,990 | 5,767 |

## An add that counted twice

`tarn chaos merges` broke Written in four of seven runs. After all servers were wiped and the dataset was rolled back, one counter read
one too high. Each time its last add lay just before the cut, so the add's repeat had followed it.

A push keeps one id window of the log before its cut, but only for a dataset that is known to take ids. The client's write queue sent
a batch at once whenever the stream was open, and so never announced the first id of a dataset that had already taken plain writes.
The log was trimmed up to the cut, and a rebuilt replica saw the repeat alone. Trying it by hand didn't show the fault, as there the very
first write had an id. The control state of a running scenario did. The queue now asks the same question as the slower path.
