# Restores in place, and why there are no generations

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

A crash leaves the feeds paused, and the command can be repeated. No message ever counts twice in a version that is kept.

Partitions of a grown dataset that share a stream are scanned at different positions, and so have different marks, while the stream has one set. Such a backup is exact only if its feeds were idle. Holding the siblings at one position would cure that.

## Not built: losses without padding

An accepted loss still pads the stream past every position that a cut or a halted replica names. These are the losses that the model left out, and what happens in each.

| What the log loses | What happens |
|---|---|
| A stream's end | The padding, a new version number, and a check of each replica against the log |
| A parent's stream after a growth | There is no such case, since a growth keeps the stream. The log waits for the replicas of all partitions that share it |
| A checkpoint, or writes that it holds | The version goes back to its former layers |
| A push's topic | Replicas copy each other, and a growth is refused, until a push replaces it |
| Erasures or marks in a stream's end | The ledger is copied into the stream again, and feeds go back to their lowest marks |
| The ledger | Pushes are aborted, so that no erased key returns |

So an offset is used again only where a replica that was away had read further than all others. Generations would spare a session that read from that replica a wait, keep earlier cuts valid, and let caches confirm streamed values after a loss.
Nobody gets a wrong answer for want of them. The cheapest form keeps one topic, and adds the count of losses to the offsets after each acceptance. It would still change every place that subtracts positions or compares one with a log node's offset, and shut out clients of 0.3.0.
