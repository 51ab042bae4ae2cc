# Versions without replay

## The problem

A nightly base must replace the last one while updates keep arriving, and lose none of them. At the target size the stream
carries up to 2.25 GB/s, so a day of it outweighs the 30 TB base. Whatever is done per version to the stream dominates.

## Options

None of the first three was built or measured. The accounts of Venice and Chronon come from a reading of their sources.

| Option | Cost |
|---|---|
| Replay the stream onto each new version from a wall-clock time, as Venice does (24 h back by default) | Every kept version ingests the stream, and a swap waits for the replay. Each region swaps by itself |
| Timestamp each row, and let the latest win, much as Chronon overlays the stream from a batch's end time | The result depends on writers' clocks |
| Write the batch as ordinary puts | No atomic swap, no rollback, and keys that the batch dropped stay |
| **One stream store for all versions, and a cut per version** | A read looks in two places. The stream store must keep each write's offset |

The last was chosen. A swap and a rollback are each one control record.

## Decisions within it

**The number is given at activation.** Pushes overlap, and a number given at the start could be activated after a higher one.

**Overtaken pushes are aborted by the activation that overtakes them.** Checking each at its own activation is equally safe,
but lets a doomed push run for hours and hold back the trim. With equal as-of times, the push that began later wins.

**A cut is raised to the current version's, rather than refused.** A time is looked up 1 s early, and a deposed broker may
give too low an end. So a push with strictly newer data can resolve to a lower cut, and refusing it would look random.
Raising is sound, because the as-of time has been checked: data that is no older reflects all that the current base does.

**A push that gives no time records no time.** The obvious choice is "now". But then a first push without `--as-of`, followed
by one `--as-of 3h`, is refused for being older. Such a push inherits the current version's time instead. Its cut is the
stream's end, read *before* its record is appended, and the fold accepts that record only if the dataset is not yet marked
as streamed. Writers set that mark before their first write, so the cut can't hide one, with no clock involved. A cut of
zero would be as safe, but the leaders' heartbeats would then pile up for ever in a dataset that is only ever pushed.

**Two versions are kept.** After a rollback they are the bad one, which reads in flight may still name, and the restored one.
So a second rollback is refused. Keeping three would allow it, for half as much disk again.

**Ready means two of three replicas, and then 3 s for the third.** Waiting for all three lets one sick server block every
push. Not waiting at all would start most versions with a replica missing.

**A region whose controller lives while half of its servers are dead is not healthy.** By heartbeats alone it would be, and
since nothing is moved in a mass outage, it would block pushes for ever.

**The key-count guard is lopsided**: under half, or over four times. A lost input folder shrinks a push, and is the commoner
accident. The factors are a judgement, not a measurement.

## Checkpoints

The stream is trimmed only by cuts, so a dataset that gets no push would keep its log for ever.

| Option | Why not, or why |
|---|---|
| Kafka's log compaction | Keeps a key's last record, but a partial update needs the ones before it |
| Each replica folds its own stream into a base | The log would no longer hold the data, so wiped servers could not come back |
| Stop the stream at the cut and write an exact picture | The replica goes stale for as long as the writing takes |
| **Write a blurred picture while the stream goes on** | Chosen. Later writes in the base are also in the stream, and applying them twice changes nothing. The version's minimum position hides the blur |

A server acts as the pusher, because controllers have no way to call servers and a push already handles a dead pusher.
The default is a week rather than a day: a checkpoint takes the place of the version that a rollback would restore, and
refuses later pushes of older data, so it must never fire between nightly pushes.
