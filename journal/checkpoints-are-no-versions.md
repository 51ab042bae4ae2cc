# Checkpoints that are no versions, and merged patches

## The problem

A checkpoint took the next version number. So a command with `if_version` failed though nothing had changed, a group's other members changed number too, and every embedded listener loaded all its rows again.
Each patch aborted a running checkpoint, so hourly patches could starve a long one. And a dataset without full pushes stopped at 32 patches.

## The same number

Activating a checkpoint now gives its layers to every kept version that it fits. The new number had done three jobs, and each needed a successor.

| What the number did | What does it now |
|---|---|
| It kept a session that had read a checkpoint's row, which has no offset, away from a replica that lacks that write | Each answer of a checkpointed version names the checkpoint's position at least. It costs 8 bytes an answer. Clients of 0.3.0 get unpacked answers, which always could carry a position |
| A replica or embedded reader that had not loaded the checkpoint served the version before | The version keeps its former layers, for as long as that version was kept |
| It told a slow listener that the stream was trimmed under it | The listener compares its position with the trim, and hears of a swap only then |

The first plan took the checkpoint's cut for that floor. That is too low, since a checkpoint also leaves out what had expired by its snapshot.

The design that was modelled beforehand has one checkpoint with deltas for every kept push, and with the feeds' marks. This one keeps a checkpoint for each full push, as the stored ones of 0.3.0 are.
A full push lets the stream be trimmed too, and has no checkpoint, so marks and erasures have to outlive a trim by other means anyway.

## Beside patches

A checkpoint's cut and time stay behind those of the running patches. A patch that begins later aborts it only if the patch is older, which takes one that is half a checkpoint age old.

## Merging

Three designs were weighed, and only the last was built.

- **A merged layer whose rows name their patches**, as modelled. It needs no floor for later pushes. But each patch keeps its cut in the control state, which is 30 KB at 7,500 partitions, and its own deltas. Nothing is bounded.
- **The checkpoint takes the patches' rows.** A pushed row under an expiring update can't be written as a delta, and every such row would be read on the slow path.
- **Merge the patches that a checkpoint covers.** They already share its cut, and no later full push can come beneath them. So they differ only in the time up to which they hold events.
  A row whose time is not the latest gets a note under a key of its own, which is looked up only to fold a late event.

The cost is that merging needs a checkpoint, and so refuses older full pushes. Past 32 patches, one is made early, a day behind. So hourly patches settle between 25 and 33, and a nightly push still fits.
Patches that come faster pile up until they are a day old, or half a checkpoint age. The limit of 256 is for those.
