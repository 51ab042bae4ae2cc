# A change feed that can resume: a design

Nothing here is built. It comes from reading `ChangeNotifier`, `Expiries`, `RowScans` and the read path, after building [lists](lists.md).

## The contract

A consumer that applies every answer ends with exactly the dataset's rows. Rows are whole and come at least once. The cluster keeps nothing for a consumer.

**The one rule: the feed proposes keys, and the look-up gives what each reads as now.** It sends no events. So an answer is right if it proposes too many keys, and the only thing to
prove is that every key whose reading has changed is proposed after the change.

## Where keys come from

A key's reading changes by a write, an expiry, an erasure or a change of layers. Each has a source that exists today.

| Cause | Source of keys | Cursor |
|---|---|---|
| A write | `StreamStore.readChunk` from an offset. Compaction drops only writes that a later one replaces | An offset |
| An expiry | `Expiries`, which follows the stream one time to live behind | The lowest offset that had not expired. Its queues are rebuilt from there, which repeats keys and loses none |
| A patch, or its rollback | `BaseScan` over the patches that only one of the two versions has | A push's id and a batch offset |
| Any other change of layers | A reset, then `BaseScan` over base, checkpoint and patches, and then the stream from the lowest cut | The same |
| An erasure | The stream's `ERASURE` entries, which have a print and no key | The write's offset |

**A snapshot needs no snapshot.** `RowScans` pins files, keeps a scan's state on one server, and allows eight. But bases are immutable, and their batch offsets are the same on every replica. So a snapshot is
only a walk over the bases' keys, each looked up live, followed by the stream from the version's lowest cut. It can resume on any replica. It costs a look-up for each row that a scan has at hand, and sends streamed keys twice.

## The token

For each partition it has a stream offset, an expiry offset, and a scan's cursor while one runs. For the whole it has the dataset's id, the count of accepted losses, the doublings, the schema's id, and the *rows* that the
consumer holds: the id of the full push beneath any checkpoint, the label, and the ids of the patches. It names rows and not a number, because a group's other member, a checkpoint and an aborted canary all change the number alone.
Offsets are also the floor of the next call, as a session's are, so a replica that lags can't undo a row.

A token of 16,384 partitions would pass the limit of a session's. `part` bounds it, so refuse a part of more than about 4,000.

## The ten meetings

| It meets | What happens |
|---|---|
| A swap | Another full push: a reset and a snapshot. Comparing two bases is possible while both are kept, but deletes need the old one to the end, so leave it |
| A rollback | Of patches: their keys, if their layers are still kept. Else a reset |
| A patch | Only its keys. Merged patches have a new id, so the state must say which patches a merge holds, or the feed sends the merged layer's keys, which is too many and still right |
| A group | The same rows under a new number give nothing. There is no order between members |
| An erasure | A row's `id` is its `KeyPrint`, so the stream's entry is the id. **An erased prefix names no keys.** But its print's screen is the prefix's hash, which finds its bucket in the lists' directories, and they hold the keys until the purge. If a rewrite or a trim has passed the erasure, reset |
| An expiry | As above. A checkpoint's expiring rows need `Expiries.addCheckpoint`, which scans, so keep that result for each replica and not for each consumer |
| A session | The token is one. A change of rows must never go back to a lower version number, so it also holds that floor |
| A growth | Children inherit their parent's offsets. `part` must be a range of the key's hash, and not a set of partitions, so that it stays the same keys. A scan's cursor stays valid only if a child reads its parent's batch log, so reset a snapshot that a growth interrupts |
| A restore | Another full push, so a reset |
| An accepted loss | Offsets are used again, so a reset whenever the count differs |

A trim past the token's offset is a reset too. So is a new schema, since rows read differently under it, as `Serving.hasSameRowsAs` has it.

`reset` has no partition, so one partition's trim resets the consumer's whole part. A checkpoint trims the stream to a cut that trails by the checkpoint's age, so a consumer that is less than that behind never sees one.

## Where it sits

1. `server.rows.Changes`: from `Layers` and one partition's cursor to keys and the next cursor. No I/O but the stores, so the embedded listener calls it too, and stops scanning for a patch.
2. A `Call`, and not a get: answers are large, need no hedge, and must run under `Budget` on `slowWork`, below the live stream and reads. Values come from `RowReader`. A server of 0.5.0 refuses an unknown call.
3. `wait_ms` is `replica.waiters().until(...)`. One waiting call for each server, and not for each partition.
4. The client merges the partitions' pages and owns the token. The gateway, Python and the command only pass it on.

150,000 updates a second of 15 KB are 2.25 GB/s, or 1.5 MB/s for each of a region's 1,500 servers. That is a third of what each applies already. On 150 dense servers it is 15 MB/s, so measure the budget there.

## Tests to write first

- In `RankingSchedulesTest`, a consumer keeps a map, resumes from an old token at random, and at each quiet point must equal the oracle for all keys. Count resets, and fail if a patch or a group's renumbering causes one.
- `features.py --ranking` can record each page as a read of its keys, which `judge.py` checks as it is, and compare the consumer's map with the final scan.
