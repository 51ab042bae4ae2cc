# Resends: a dataset is closed until its feeds have caught up

## The problem

A restore takes the feeds back, so they send messages again that had counted before its cut. Those arrived after the writes, patches and pushes that the restore had promised to keep ([S1605](bugs/S1605-resent-messages-land-on-later-writes.md)).

## The options

A model followed each through the code. Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Keep the marks from the hold as an [origin](origins.md), and lay a resent message beneath the later writes | The best for users, since no writer would wait. But each delta needs two halves, since a resent put goes beneath a later addition. Checkpoints, backups and rewrites would blur the halves, so they must wait for the feeds, which needs all that the chosen option has. After a replay the positions can't be compared, so it needs a refusal as well |
| Drop a resent message if its key was written since | It loses an addition whenever the later write was an addition too |
| Stop the feed once another writer has come | By then the later writes are saved, and no way on keeps both |
| Ask at the restore whether the keys are shared, and enforce nothing | A warning with an option's name |
| **Take nothing else until the feeds have caught up** | Chosen. It is one rule for puts, deletes, additions, patches and pushes, and replicas need no change |

## Who knows that a feed has caught up

The first plan had a controller compare the marks with those of the hold. That is a guess after a replay or a move of the group, where rounds start over. So each sender says it, by a fact of its own.

- `tarn ingest` has saved all messages below the ends that it read in the new epoch. That is at least what it had sent before.
- A feed of files has finished the highest run from before the restore, which the control state shows. If the backup has that run, the feed is not awaited.
- Spark has finished a batch. It never sends an earlier one again.
- The user says `--caught-up`, or forgets the feed.

A controller then takes a cut, and opens the dataset. A push that begins later but has an earlier cut is refused too, since the messages would count on top of it.

## Why the log nodes refuse

A client's control state may be old, and so may a log node's after a restart. So the restore's command appends a heartbeat with the dataset's `restore_steps` to each partition before the cut. A leader takes it only if it has heard of that step,
and every copy notes it on its disk, as it does an accepted loss. A node whose state is behind its note refuses plain writes.

## After a loss

An accepted loss takes feeds back too, and reopened the dataset at once ([S1606](bugs/S1606-resent-messages-after-a-loss.md)). It now awaits every feed, since nothing in the control state says which have lost messages.
A feed of files has caught up when it has finished its highest run in the new generation. The acceptance's own heartbeats carry the step.

## A backup of another dataset

The first version awaited only the feeds in the dataset's own record, so a dataset that was made anew didn't wait. That was taken for a feed that simply lags, but it was a loss ([S1701](bugs/S1701-resent-messages-in-a-dataset-made-anew.md)).
Now the backup's feeds count too. The hold says only whether the backup has a feed that has sent anything, which closes the dataset before the cut. The push then names them.

A topic and a query know by themselves when they have caught up. A feed of files doesn't, since the dataset that knew its highest run is gone. These options were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Let it go if the backup has its run whole, as in place | The backup's run is only a lower bound. That is the bug again |
| Open at the first later run | Run 7 would land on a write that came after run 6 |
| Trust a feed of that name in the target | A staging dataset may have seen fewer runs than the backup's dataset |
| Ask for `--to-run FEED=N` at the restore | A new option, for a fact that the operator may not have at that moment |
| **Wait until the user says `--caught-up`** | Chosen, whenever the backup is of another dataset or the dataset has no record of the feed. A later restore or loss keeps that wait |

A copy for inspection can be read while it is closed. With `--leave-feeds` it has no feeds, and takes writes at once.

## What it costs

- Other writers of a dataset with feeds fail from the restore's start until the feeds have caught up, unless the user gives `--separate-keys`. Tarn believes that option.
- A topic or a query that has ended is awaited though it has nothing to send, until the user says so.
- A nightly push whose as-of time lies before the opening is refused, and must read its inputs again.
- After a restart, a log node refuses plain writes of a dataset that was ever closed until it has a control state, which controllers or servers give it.
- If the control state ever lost a restore's step for good, the notes would keep the dataset closed until later restores had passed that step. No test has that.
- The leader parses each record while the dataset is closed, and otherwise the first small record of each batch once more.

## What it leaves

A feed that began after the backup is in neither record of a dataset that is made anew, so it counts as a new feed. Two feeds have no order between them, with or without a restore. A restore by release 0.5.0's command, in format 5, behaves as that release did.
