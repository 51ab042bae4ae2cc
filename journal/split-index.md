# A stream index in small tables, and snapshots without a copy

## The problem

A partition's streamed keys were in one hash table, which was copied whole for each 13% of growth and for each snapshot. With 50 million
keys that is 1.5 GB. A tester, a model, saw lag of 7.3 s, [freezes](bugs/H114-allocation-freezes-a-server.md) of 4.1 s, and memory
at 132% of its limit during `verify`.

## Growth

| Option | Result |
|---|---|
| One table that moves its slots over bit by bit | Not built. Look-ups would search two tables meanwhile, and memory would still double |
| A fixed number of tables | Not built. Most partitions are small, and the largest would still have large tables |
| **Extendible hashing: a table splits at 2^19 keys** | Chosen. A look-up costs one more load, from an array that has one element up to half a million keys |

Tables are 8 to 16 MiB, not the "few MiB" first proposed. Only whole 2 MiB pieces get huge pages, and closing a table's arena involves every
thread, so smaller tables would cost look-ups more and close more often.

All tables fill at one pace, so with one growth factor all would be copied within a second or two, and lag would peak as before. Each table
therefore has its own factor, from 9 to 13%. A trim also goes table by table, and lets the writer in between.

## Snapshots

| Option | Result |
|---|---|
| Copy a table when it first changes, as was proposed | Not built. Hashes spread writes evenly, so one chunk of 1,000 writes touches all 128 tables of such a partition, and would copy them under the lock |
| Read the segments' saved indexes | Not built. It needs a second index of the same size |
| **Save each slot just before it first changes** | Chosen. A snapshot costs nothing at first, and 32 bytes for each key that is overwritten, moved or trimmed |

A snapshot's look-up reads the live slot and then looks for a saved one. Keys that are new since the snapshot need no saving, as their offsets
give them away. A trim or a compaction of everything during a snapshot still saves the whole index, but gradually, and it is counted.

## Figures

Each is one run on four shared cores. The earlier ones are the tester's, on other cores of a like machine.

| | Before | After |
|---|--:|--:|
| Memory that the kernel can't reclaim, after 22 million keys, with a limit of 2,048 MiB | 2,224 MiB | 1,843 MiB |
| The same during `verify` | 2,708 MiB | 1,875 MiB |
| The longest wait for a safepoint, up to 25 million keys in a partition | 880 ms | 17 ms, with a build on the same cores |
| The same up to 50 million, in two partitions before and in one after | 4,136 ms | 4 ms |
| The highest lag meanwhile, at 430,000 writes a second after | 7.3 s | 1.5 s |
