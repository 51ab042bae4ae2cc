# Erasure

## The problem

A trial as a recommendations team deleted a member, and the member came back with the next push and again with a rollback. Nothing could say when a row's bytes had left the disks.

## How replicas learn of an erasure

Three designs were thought through, and only the last was built.

1. **Servers follow the ledger,** as first planned. That is a second feed beside the stream. It needs its own lag, a position in tokens, requests and replies, a path for embedded readers, and a refusal of
   clients of 0.3.0. Every one of 4,500 servers would also read one partition.
2. **The stream only says how long the ledger is,** and replicas fetch the hashes. A replica that is rebuilt after a trim then knows erasures without knowing their places in the stream, so it can't
   give a session a position, and Forward has a hole.
3. **The stream has the hashes.** An erasure is then one more record with a position. Sessions, lag, rebuilds, scrubbing, client caches, embedded readers and old clients all work unchanged. The price is that
   a trim would drop it, so the ledger is copied into the stream after the cut of each push that can move the trim mark. The push's `min_position`, which already existed, keeps a replica from serving it
   too early. Ten million erasures add 200 MB to each push of that dataset.

An erasure doesn't make a dataset count as streamed. That would make a nightly job fail for lack of `--as-of` on the night after the first erasure.

## Finding a hash

A set on the heap would have to be loaded at each start by reading every segment that has an erasure. So the hashes go into the stream's own index, which is saved with the segments and lies off the heap.
XXH3 alone would let someone choose a name that collides with another member's and then ask to be erased. SHA-256 for every key of every read is too dear. So each erasure is two entries: one that XXH3
finds, and one that SHA-256 confirms.

The plan was for keyed hashes. The key would have to be in the control state, which every client has, and in every saved ledger, so it would hide nothing from anyone who can read the hashes. They are unkeyed, and the guide says what they reveal.

## Rewrites

Giving a rewritten push a new id everywhere would have changed versions, rollback targets, checkpoints and ids that are stored in the rows themselves. All replicas would also have folded their deltas again at the same moment.
So the original keeps its id and only names the push whose files it now uses, and open deltas move to the new base in place.

## What the tests found

- **A purge that never ended.** A node first had to have no unneeded file at all. With a checkpoint every 3 s, and Kafka's minute before it deletes a topic, a log node always had one. A node now fixes what it must delete when it is first asked.
- **An undocumented tie.** The oracle and the product disagreed on a patch and a full push with the same cut. The one that began later counts as newer, and the guide and the oracle now say so.

An independent tester (a model) then found seven more: W410, W411, H414, W416, H422, H423 and H425. With H428 it turned out that no replica's move ended after any rewrite. `bugs/` has each.

## What it costs

`trials/ErasureCost.java` ran once, on three cores of a machine that was full of other work, so its times are rough. A million erasures took 4.3 s in calls of 10,000, and the next push of 2 million rows, which carried them, 11.3 s.
A read then took 759 ns of CPU a key, against 481 in a dataset without erasures, whose rounds ranged from 379 to 700 between their quartiles. Every answer was right.

That search ran key by key, so its cache misses overlapped with nothing. `ErasureSieve` now lists a batch's tags, loads them together, and leaves only the keys that those let through to the exact search. A dataset without a ledger skips it.

The table has CPU time per key in an embedded reader, which runs a server's read path. The machine was shared and noisy, so all four readers ran at once on the same three cores, three times. Compare within a column.

| Reader and dataset | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Release 0.3.0, no erasures | 352 ns | 510 ns | 454 ns |
| Today, no erasures | 351 ns | 472 ns | 460 ns |
| A million erasures, key by key | 606 ns | 662 ns | 703 ns |
| A million erasures, sifted | 554 ns | 584 ns | 660 ns |

So a plain dataset has not become slower, and the sieve by itself saves 43 to 78 ns. A first run with one reader after another gave 497, 506, 631 and 662 ns, and so showed no gain. Every answer was right. A server's own CPU time was not measured.

The guess that prefetching would remove most of the cost was wrong, since 110 to 200 ns remain. In a profile, sifting takes 11% of a read, half of that in waiting for memory, and the exact searches 3%. Another 8% goes to the ordinary look-up in the stream's index,
which the erasures have filled with two million slots. A compact filter of their own would shrink both, but it would have to be stored with the index. It was not built.
