# The control log records results

## The problems

**Rules could not change.** Every server, client and log node replayed each command through the rules. A corrected rule therefore needed a new format, and its old form for ever: there were 80 format checks in 33 files.

**Folding cost the whole state.** A profile at 4,500 servers showed that protobuf copies a map twice in each `toBuilder().build()`, and once more for each look-up in a builder. Six heartbeats a second paid that in every application.

## Folding

`trials/FoldCost.java` folds single records into a state of 4,500 servers and one dataset of 7,500 partitions. These are one run of each build, on shared cores, and leave out parsing the record.

| Record | 0.3.0 | Now | Its size, before and now |
|---|---|---|---|
| A heartbeat | 0.23 ms, 641 KB of garbage | 0.001 ms, 2 KB | 12 bytes |
| One server changes | 0.43 ms, 854 KB | 0.12 ms, 246 KB | 33 bytes |
| A zone of 500 | 44 ms, 107 MB | 0.52 ms, 0.4 MB | 12 KB |
| A region of 1,500 | 150 ms, 320 MB | 0.73 ms, 0.7 MB | 38 KB |
| Five partitions move | 0.57 ms, 858 KB | 0.38 ms, 459 KB | 145 bytes |
| A push is touched | 0.36 ms, 645 KB | 0.014 ms, 10 KB | 25 and 64 bytes |
| It is activated | 0.67 ms, 1.3 MB | 0.46 ms, 0.4 MB | 24 bytes and 113 KB |

Nearly all of the gain is from one change: the servers are a repeated field, which is the same on the wire as a map, and which a builder shares. An index by name is cached by the list's identity.
Three other ways were weighed and not built. Moving the heartbeats out of the state would have changed what old clients read. Folding them lazily would have made every reader of the state decide how fresh it must be.
Copying the generated class's private field by reflection would have tied Tarn to protobuf's internals.

A change of servers or placements still costs one pass over that list, and a heartbeat still copies the map of datasets.

## Results

A controller runs the rules on its own state, and appends the changed fields with the position that it had reached. Kafka's controller can do this without a guard because it is the only writer. Tarn has six or more.

| Option | Why not |
|---|---|
| One controller for the whole cluster | It needs an election across regions, and commands would stop for each failover |
| Controllers replay commands, and send results to the rest | Controllers of two releases would still have to agree on every rule |
| One revision for the whole state | Heartbeats would outdate almost every result |
| Two scopes, where a change of the cluster outdates all datasets' results | Draining 500 servers one by one would starve every push |
| **Chosen:** a revision for each dataset, and one for the rest | |

Three things cross those scopes. New ids are checked when the result is applied, which settles the race with a janitor that retires an id. The lists of changes, deletions and retired ids are only appended to.
Health and room may be up to 10 s old, and an older result is turned down.

The rules store the record's own offset, which is unknown until it is saved. They get a placeholder, and the fold fills it in. Using the controller's position in its place would have let `served` pass before servers had the version.

The edit is generic, by field number, so a new field needs no code and an older node applies it unseen. The values travel in typed messages beside it, so that redaction still finds them.

**Costs.** An activation now carries the version's cuts and the trim mark, 113 KB at 7,500 partitions. Each region's controller proposes it, so the log holds it up to three times, but only the one that counted is handed on.
A controller has one result of a dataset under way at a time, and batches the requests that come meanwhile. In `ControllerTest`, 600 commands through six controllers end within 2 s of simulated time.

**A wrong guess.** Batches first held several activations. One version could then come and go without standing in any state, and the simulation's checker lost count. A result now makes at most one version.

**Not done.** The format checks of the old rules stay, because logs of formats 1 to 3 hold commands. `PushKind` and `PushState` name what a push is, and each result is checked for legal steps, but the stored flags remain, since clients of 0.3.0 read them.
