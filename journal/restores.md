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

## One cut, and a record that a controller owns

### What was wrong

Up to release 0.5.0 the command conducted a restore from its own process. It took a cut, read the whole backup for its marks, and again for its ids, began and aborted a push as a test of room, set the feeds back, and began a second push.
It then searched the stream for writes since its first cut, and sometimes began a third push there. So a restore had two possible instants, and unrelated traffic chose between them
([S1360](bugs/S1360-restore-discards-writes-after-its-start.md), [S1501](bugs/S1501-restore-drops-a-later-patch.md)). Setting the feeds back overwrote their marks, so nothing could undo it ([H426](bugs/H426-a-refused-restore.md)). The simulation ran none of this.

### The design

`RestoreRules` lists the stages. `RestoreJob` is the command's side, which never blocks, so the simulation runs it. Only the reading and encoding of the file stay in the command, since they use a server's classes and threads.

Marks belong to the stream and not to a version, so they can't go back in the same step as the rows. They now go back afterwards, and nothing is destroyed before the backup is served. One operation of replicas does all of it:
a record can begin an epoch with a copy of other marks (`MarkTable.takeOver`). It depends on the log alone, and a second copy changes nothing.

1. The ids go into the stream. Each feed is paused in a new epoch.
2. One record for each partition begins that epoch with the feed's own marks, which silences its senders. The same record has the backup's marks, under spare feed indexes.
3. The push takes the only cut. Had that come first, a feed's write between the cut and the record would count, and then be sent again.
4. Once the healthy regions serve the push, the earlier versions are retired. A controller begins another epoch with the spare marks, and wakes the feeds.

An undo appends the start of the held epoch, in case the command died first, and wakes the feeds. A sender treats the new epoch as the old one, but resumes from the marks, since its last writes were acknowledged without counting.
The records that begin epochs are derived from the control state, so accepting a loss appends them again. A replica passes such a record, and a message that is sent again, only once its control state shows the step before.

A push or patch that is older than the cut would be served and then dropped, so it is aborted. The stream is not trimmed during a restore, since a new dataset has the backup's marks before it has a feed.

### The options

No option was measured, and only the last was built. The others were followed through the code.

| Option | Verdict |
|---|---|
| [A placeholder push](trials/restore-holds-feeds.patch) that asks feeds to wait | A third mechanism beside the two cuts. A sender that is already running doesn't stop |
| Set the marks back first, as before, and give the old ones back at an abort | The controller must fetch the old marks from replicas, and store them before it overwrites them. The feed then looks restored, so its consumer group and Spark's checks change their meaning after a restore that never happened |
| Close the epoch, and reopen it at an abort | A sender that missed both steps could move a mark past the writes that were ignored in between |
| Let feeds run on, and have the restored version ignore their writes by an origin | The best for users, since no feed would wait. But an ignored write still leaves its id, so its resend would be taken for a repeat and lost. Patches from the time of the load would need the origin too |
| Keep the backup's marks in a record that only the controller reads | A loss could take that record from beneath a served backup. As ordinary marks below the cut, they are noted at trims and handed over at losses like any others |
| **Copy marks in the replicas** | Chosen. The controller needs no marks, and every step can be repeated |

### The backup's notes

The cut can come early only if the marks and ids can be read without the rows. A first guess was that the marks were at the file's head already. They were at the head of each partition, so finding them read the whole file.
Putting them first would have meant copying all rows once more, since they are known only at the end of the scan. So they follow the rows, and the header says where. That also finds a file that is cut short before any feed waits.
The items are the same, so release 0.5.0 reads such a file. An older backup is read whole for its marks and for its ids, [after its cut](#the-cut-of-an-older-backup).

The time before the cut can't be removed, since even the JVM's start is such a window. The command therefore announces its cut, and stops if a push or patch has been served since it began. Streamed writes of that time are replaced, since a busy dataset always has some.

### The cut of an older backup

Release 0.6.0 read such a backup before its cut, and so replaced the writes of that time ([S1360](bugs/S1360-restore-discards-writes-after-its-start.md)). None of these options was timed.

| Option | Verdict |
|---|---|
| Refuse all writes while the backup is read | Exact, but a large backup would stop the writers for hours |
| Begin the push first, and give it the feeds and origins later | Replicas lay the stream over a push by its origins, so those can't change under them |
| Take an early cut without holding the feeds | Their messages would count on top of the backup, and then be sent again. That was the first fix, which failed |
| **Hold the feeds, take the cut, and begin the push at that cut once the notes are read** | Chosen |

The command announces the cut only once the ids are in the stream, so that a writer which waits for that line can retry safely ([H2063](bugs/S2060-W2064-second-cases-of-the-feeds-fixes.md)).
The command renews its hold every 10 s, by the same command that began it, and no checkpoint begins meanwhile. The first partition's marks say whether the dataset must close.
Until the backup's ids are in the stream, replicas take a retry of one of its writes for new. `LateNotes` looks for such a write, and the restore is then undone, which loses nothing. It keeps 8 bytes for each id of the backup.
A newer backup's notes still come before the cut, since they take only a moment and no retry can then stop the restore.

### What it costs

Feeds wait from the cut until the backup is served, as before, and for a minute after a kill. A restore that is refused for lack of room, or finds a damaged block, now pauses them for a moment, so a running `tarn write --feed` must be run again.
An undone restore leaves its spare marks in each replica until the next restore. A backup that is made while feeds wait has no marks.

## Groups

One control record holds the feeds of all members, and each member has its own record under the restore's id. Each backup is pushed and held, and one control record then serves them all. If a member's record ends, a controller undoes the others.
Every member needs a backup, and all must be of the same full pushes, since a restore must not mix two models either.
An export therefore names the number under which its group's pushes were first served. Restores have no HTTP or Python call, because those interfaces take no files.

## How long it takes

`trials/operation-times.sh` ran once, before restores had a record, with one region, one server and the command all on three cores of a busy machine, and files in memory. Rows have 200 bytes. Each time includes the command's start, which takes over a second.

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
