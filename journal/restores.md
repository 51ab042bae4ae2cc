# Restores in place, and generations for losses

## The problem

A backup's keys that are more than a row went through the stream, where they would have landed on top of newer writes. So only a dataset without writes could take a backup, and undoing a bad stream job meant a new dataset and an outage.
Feeds had to be stopped for each backup, and set back by hand.

## The design that was modelled

It had a restore, an accepted loss and a growth each start a **generation**: a new stream topic, with the generation in the top bits of every position. That needs log nodes that close a partition for good, writers that follow to the next topic,
and a wider position on the wire. It was not built. [Growth](growth.md) and restores turned out not to need it.

## A restore is a push and a checkpoint

The command writes the rows as a push, and the other keys as a second layer in the form of a checkpoint. Both lie below the cut, so writers can go on, and holding, trying and rolling back need no new rule. The next real checkpoint takes the layer's place.
Servers don't check that layer as they check writes, so it needs the admin right.

Two other places for those keys were weighed. In the stream before the cut, compaction would drop them for a later put that the restore hides. In the push itself, servers would have to turn them into a checkpoint before the push could even be previewed.

## Feeds

Marks belong to the stream and not to a version, so they can't go back in the same step as the rows. The order that works is this:

1. Each feed gets a new epoch and is paused.
2. Each partition gets a record with the backup's marks under that epoch. It also silences the senders of the old epoch, wherever they are.
3. The push takes its cut. Had that come first, a write between the cut and the record would count, and then be sent again.
4. Once it is served, the earlier versions are retired, and the feeds resume.

Reading the backup comes before all of that, so the command also takes a cut at its start. If other writes came since, and none of them would count twice, the push begins again at that cut.
A replica passes the record of step 2, and a message that is sent again, only once its control state shows the step before.

A crash leaves the feeds paused, and the command can be repeated. No message ever counts twice in a version that is kept.

Partitions of a grown dataset that share a stream are scanned at different positions, and so have different marks, while the stream has one set. Such a backup is exact only if its feeds were idle. Holding the siblings at one position would cure that.

## Groups

Each member's backup is pushed and held, and one control record then serves them all. Every member needs a backup, and all must be of the same full pushes, since a restore must not mix two models either.
An export therefore names the number under which its group's pushes were first served. Restores have no HTTP or Python call, because those interfaces take no files.

## How long it takes

`trials/operation-times.sh` ran once, with one region, one server and the command all on three cores of a busy machine, and files in memory. Rows have 200 bytes. Each time includes the command's start, which takes over a second.

| Step | 10,000 rows | A million rows |
|---|--:|--:|
| Push of a CSV file | 4.7 s | 9.1 s |
| Backup | 3.3 s | 6.6 s |
| Restore | 3.2 s | 6.6 s |
| Erasing one key, without its purge | 1.7 s | 1.5 s |
| Growth from 4 to 16 partitions, until reads go to those | 2.3 s | 5.0 s |
| Streaming the same rows with a time to live | 3.2 s | 16.9 s |
| Their backup | 3.5 s | 8.9 s |
| Their restore | 4.0 s | 12.5 s |

A restore used to do all its work on one thread, while a push uses every core. Each part of a backup is now read by a thread of its own, which hands runs of keys to all cores. The table has that form. The single thread was not timed, so the gain is not known.

## Losses without padding

An accepted loss used to pad the stream past every position that a cut or a halted replica named. A replica that was away could have read further, so offsets were still used twice.

Now each accepted loss starts a generation in the same topic. The control state records the offset at which it starts in each partition, and a position is an offset with its generation in the higher bits. One wrapper around the log translates.
Since the topic stays, nothing has to be closed, and a stale writer's record still counts. A reader stops at the acceptance's heartbeat until its state has the generation, so no record ever gets two positions.
The price is that clients of 0.3.0 can't use the dataset afterwards, and that a loss can't be accepted in the middle of an upgrade. Cuts from before a loss are still refused.

These are the losses that the model left out, and what happens in each.

| What the log loses | What happens |
|---|---|
| A stream's end | A new generation, a new version number, and a check of each replica against the log |
| A generation's start, or all of it | The next one starts lower, and the last generation that starts at or below an offset counts |
| A parent's stream after a growth | There is no such case, since a growth keeps the stream. The log waits for the replicas of all partitions that share it |
| A checkpoint, or writes that it holds | The version goes back to its former layers |
| A push's topic | Replicas copy each other, and a growth is refused, until a push replaces it |
| Erasures or marks in a stream's end | The ledger is copied into the stream again, and feeds go back to their lowest marks |
| The ledger | Pushes are aborted, so that no erased key returns |
