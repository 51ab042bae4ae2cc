# Syncing when it counts

## Problem

With `flush.messages=1` Kafka syncs a partition's log and both its indexes after each append, under the partition's lock, and one
partition after another within a request. A broker's cost is then writers times busy partitions. With 200 datasets written evenly
by 96 writers, at 1,250 records of 15 KB a second for each broker and on disks of 3,000 IOPS, 31 to 81% of the writes failed, and the
median took 12 to 15 s.

## Options

| Option | Why not |
|---|---|
| Fewer partitions | The default is 12 already, and 200 datasets are 2,400 |
| Many datasets in one topic | Offsets are cuts and session tokens, and trims and rights are a dataset's own |
| A sparser index, so that it is seldom dirty | Every fetch of small batches then scans hundreds of them |
| A journal in front of the segments | One write for all partitions, but a second log to recover and to prove whole |
| **Sync at the two ends of a fetch** | Chosen |

Only the last was built. A record is saved when the high watermark passes it, and with two copies in sync that takes a follower's fetch
from beyond it. So the fetch is the one moment at which both disks must have it. The same load then had no failure, a median of 0.5 s and
a p99 of 2.1 s; [the manual](../docs/performance.md) has the other shapes. That still misses the 1 s aimed for. The
disks wrote four times the data, which suggests that the journal would be the next step.

## What had to change with it

- A truncation lowers the mark of what is synced, under the same lock as a sync. Otherwise new records at old offsets would pass for synced.
- A follower that is catching up hears that records are saved before it has synced them, so the inventory is synced before it is written.
- A segment can now be finished with a hole in its unsynced end. A start reads whole each segment that reaches past the inventory.

Kafka has no hook for any of this. Its broker asks for its replica manager through a method, which a subclass overrides. The topics keep
`flush.messages=1`, and only the log manager sees another value, so an older node beside a newer one is as safe as before.
