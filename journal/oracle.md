# An oracle that shares no rule with the product

**Problem.** The simulation's `Truth` learns of versions by calling the real control fold, and reads offsets from the log. A wrong rule about versions is therefore
on both sides of its comparison, as W41 was. Its schedules also drew only puts, sets and deletes, and pushes as of `now`. Most of the past bugs were in what it didn't draw.

## Options

| Option | Verdict |
|---|---|
| A second fold over the control log, and a replay of the stream's records | Not built. It must parse both formats, and both are changing. A controller that logs a wrong result would also fool it |
| A search over all orders of concurrent writes, as a checker of linearizability makes | Not built. `Truth` already covers concurrent writers, and the missing rules are about versions |
| **One user who knows the order of its own actions** | Chosen |

The user sends each write until it is saved, and takes cuts only between writes. A cut is then just a count of writes, and the oracle needs no offset, partition or
checkpoint. It takes only version numbers from the cluster. A number that the user was never told must read as the number before it, which is exactly the promise of a checkpoint.

Two things needed care:

- **An addition whose outcome is unknown** can be sent again only with an id, but ids keep the stream for 12 minutes, so nothing would ever be trimmed. A third of the schedules
  use ids. The others send only puts, sets and deletes while faults may strike.
- **A command whose outcome is unknown** may take effect later. The judge then accepts either version under any later number, and the user changes no more versions.

## What it found

It found H152 within 200 seeds, and H153 in the next 100. Neither gave a wrong answer: each refused a valid push. Writing the oracle also showed that the manual didn't say where a plain
rollback goes after `--to`, so that one rule was taken from the product's comment, and added to the manual.

The first hundred seeds made 475 activations, 280 rollbacks, 108 canaries and 425 cuts, and judged 147,573 answers of six keys. They took 381 CPU-seconds. Stopping the other dataset's traffic
brought the next hundred to 283.

## Planted bugs

Each was one edit to the product, run from seed 1.

| Planted | First seed that failed |
|---|--:|
| A rollback keeps the newer version's cut | 1 |
| A second rollback brings back the push that the first rejected | 4 |
| A rollback from a checkpoint goes to the push beneath it | 82 |
| Checkpoints ignore pins | 11 |
| Of two writes with equal order, the earlier wins | 1 |
| Write ids are forgotten after 2 s | 1 |
| A push drops the ordered deletes | 4 |
| A full push drops every patch | 5 |
| A patch stays over a full push with another label | 24 |
| A checkpoint takes over patches that are later than its cut | 45 |
| A labelled put is stored as a plain one | 8 |
| A held push keeps the deletes of a version that has since been replaced | None of 100 at first; then 3 |

The last plant needed three changes, of which the first alone caught nothing: a late put to every absent key after each swap, keys that are seldom written, and a step that holds two pushes before it activates either.

## Groups, resent writes and losses

`GroupUser` gives each of a group's two members an oracle. Its pushes don't overlap, which the first user covers. It rolls out, tries, patches, rolls back and restores the group, and one reader asks for both members in each call.

While no fault runs, it also sends earlier writes again with their ids, and has the log lose a stream's end. The oracle counts a copy if every earlier one was lost, or discarded by that version's restores.
The member's answers between a loss and its acceptance are not judged. Members with checkpoints lose nothing, since a checkpoint may keep lost writes, and no loss passes a cut.

| Planted | Seeds that failed |
|---|--:|
| No repeat ever counts (S419) | 2 of 8 |
| A member that follows its group drops its patches | 4 of 8 |
| A repeat counts though the backup has an earlier copy | None of 16. `DiscardedWritesTest` catches it |
| A push forgets what the restore before it discarded | None of 8. `BackupIT` has a case for it |

## Rollbacks and kept versions

`LifecycleSchedulesTest` adds a model of what the manual promises to keep, and of where each rollback leads. Its author had read `KeptVersions`, so the model is not independent of it, though it uses none of its code.
Three rules that only the code had were added to the manual. The user reads the list of kept versions, so it can demand success or a refusal of every rollback.

The test was carried back to `bfc01bdc`, without `--keep-patches`, which that release lacks. There 17 of the first 20 seeds failed. Further seeds ran without new columns, and then also without groups and repeats, since each seed shows only its first failure.
The failures were matched to bugs by their messages and last steps alone.

| Failure | Fits |
|---|---|
| A promised version is gone after a repeat, or after a group's creation | S607, S608 |
| Reads show other columns | W655 |
| A rollback succeeds that has no target | W652 |
| A push is served that loaded during a rollback | W661 |
| A stopped restore's push is served | S619 |
| A late put revives a key | W649 |
| Version 0 is gone after patches and a checkpoint | S1046, which was new |

None of the 74 seeds showed W651, W659 or W823. It now draws W650's rollback beneath patches, and `UserGuards` draws the cases of S606, W653 and W654.

With those draws, seed 1 first failed at a refused undated push. The model was wrong. `SimBackup` wrote a layer of deltas for every backup, which marks a dataset as streamed,
while the real command writes none for a backup of plain rows that goes into a new dataset. The model now does the same there. Its seeds and its expectation are unchanged.
