# Marks: each message of a feed counts once, with no clock

## The problem

`ingest` and Spark made their writes safe to repeat with two things that depend on the log's clock. Each write had an id, which replicas remember for ten minutes, and a window of time outside which it didn't count.
A restart waited out the last window. After ten minutes it searched the log for its ids, which took the read right and failed once a push had trimmed that stretch. A replay with rows' own ids first waited eleven minutes,
and was later refused. `tarn write` could be run again only with an id column, and only within ten minutes. Many entries in bugs/ come from these seams.

## The design

A write carries its feed, epoch, source, position, and the position that its sender last sent from that source to that partition. It counts if `previous <= mark < position` (`MarkTable`). A sender then needs no care: it sends again.

**A position is a list of numbers.** The first plan was one offset. Three cases broke that.

| Case | With a plain offset | The position |
|---|---|---|
| Kafka's tools move a group back, which has always replayed | All is dropped as a repeat. A new epoch for the whole feed would count the other partitions' open batches twice | It begins with a **round**, which a source takes from the control state when its offset has no note |
| A topic loses its end, and new messages take offsets that were sent but not committed | The new messages are lost, silently | The leader epoch comes before the offset |
| A Spark checkpoint is put back from a copy | New rows are lost until the batch number has caught up | Each driver takes a new round, and a batch keeps the round in which it was begun |

A row's writes are told apart by their kinds. Spark numbers rows by their place in the stored batch and sorts each task by that, so the marks depend on neither the tasks nor the partition count.

## Where marks live

They must outlive a trim, and a replica that has only the trimmed log must reach the same verdicts as its peers.

| Option | Verdict |
|---|---|
| In checkpoints | A full push trims the log too, and has no checkpoint |
| In the control state | 7,500 partitions times 256 sources is about 20 MB for one feed |
| In each chunk's header, like the clock | Every chunk would carry the whole table, and the feed's format would change |
| As indexed entries, which compaction thins out | A takeover would be free, but the marks at the trim's position could no longer be worked out |
| **As unindexed entries, and a note in the stream before each trim** | Chosen |

Each mark that moves is an entry, and after 1,024 records or more an entry has the whole table. Followers do nothing with them. A new leader reads back to the last such summary.
Before a trim, a server has each partition's marks at that position appended to the stream (`MarkNoter`), and one command then moves the trim and records the notes' offsets. A replica that starts at the trim reads its note first.
So pushes, patches and checkpoints know nothing of marks. The cost is that a dataset with feeds is trimmed a second or two later, and only while each partition has a replica in the first healthy region.

The entries are of the kind that holds ids, with a negative number for a time. A kind of their own would have stopped the embedded readers of 0.3.0 as soon as somebody upgraded `ingest`.

A record that replicas skip as unsound still moves its mark. Otherwise all later writes of its sender would be acknowledged and never count.

## Losses

After an accepted loss the marks have gone back, and a running sender's `previous` names a lost write, so nothing more of it counts. Senders therefore compare the dataset's generation. `ingest` goes back to the lowest mark, which a record without a write
keeps under a minute old. Spark and `write --feed` check after each batch or input. If the loss took a note or passed a cut, a halted replica [hands the marks over](origins.md). Where none can, a sender stops before it repeats anything. See [S620](bugs/S620-loss-replays-old-puts.md).

## Rows' own ids

The ids of puts, sets and deletes match only within one round, so a replay applies them all, and `--id` is no longer refused for them. Additions that nothing can undo still share their ids with other clients, as in 0.3.0.
Spark keeps the refusal. Its rounds change at each restart, and a duplicate event that straddled one would undo a later put.

## What went, and what stayed

Gone are the windows, the waits, the rule that a resumed batch must be read whole, Spark's attempts and their resumption, and both retry loops, which became `Resender`. A batch no longer leaves out puts that a later put replaces, since
the mark would pass a write that was never sent. A topic with very hot keys therefore appends more records than before.

An unfinished batch of 0.3.0 is still looked up in the log (`OldBatch`, `CountedWrites`), and its rest is sent with both the old ids and marks. `ingest` first waits out the old window of 20 s. Spark's is four minutes, so it relies on the ids
instead. That counts a write twice only if a frozen executor of 0.3.0 wakes after the look-up and the new task then stalls for ten minutes. Plain `tarn write --id` and `Write.within` are unchanged, as programs use them.
So the code has grown: the old batches' part can go only with the support for 0.3.0's notes.

## Cost

`ingest --once` read 400,000 messages with uneven keys into the same cluster, on three shared cores that also held its nodes. Additions took 18.3 and 15.4 s with the command of 0.3.0, and 14.5 s twice with marks. The busiest key's sum was right each time.
Puts took 13.2 and 13.3 s in one run each, though 0.3.0 appended 137,251 records and this release all 400,000. So the command is no slower, but such a stream of puts takes three times the log. The servers' share was not measured.

## Tests

`TopicFeedTest` crashes a feed between any two actions, lets old writes land at any time, loses a partition's end, and replays. `UserSchedulesTest` has a feed with crashes, gaps, replays and replaced senders among pushes, patches, checkpoints and faults,
judged by an oracle that knows no marks. `MarksTest` rebuilds every replica from a trimmed log, and loses a note. `MergingFeedsIT` freezes and kills real processes and nodes.

Three bugs were planted, one at a time: ignoring `previous`, counting an old epoch's writes, and leaving the note unread. The oracle failed on each within twelve schedules.
