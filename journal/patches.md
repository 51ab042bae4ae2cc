# Patches

## The problem

An hourly job could load its rows only as streamed writes. Those are not atomic, can't be tried, and survive every rollback.

## A patch is a small version

A key has one owner, and reads exactly as it would in a version whose base is that owner. So a replica holds each patch as a base with its own cut and its own deltas, which cover only the keys that it names.
A read picks the owner, and then runs the unchanged look-up. The full push's deltas are shared by all versions over it.

The other design was one walk through an array of bases, with one set of deltas for the version. It was not built. Each hourly patch would have folded the whole day's stream again, and the walk searches the stream first, before it knows which cut applies.

A delete is a row that looks unfinished, as the ordered deletes in a push do. A key that is both put and deleted is then caught as a duplicate, and one search finds either. A separate key for deletes would have worked for opaque values too, but would have doubled the searches.

Patches are not compressed, because one may outlast the push whose dictionary it would share.

## Choosing the owner without the disk

An index holds 32 bits of a key's hash, and the partition is chosen by the highest of the same bits. A first guess was that one key in a billion would clash. With 7,500 partitions only 19 bits are left, so it is some in a million.
Comparing the key itself would make a network thread wait for the disk. So a read takes the index's word, and checks only where a clash could matter:

- If the look-up finds nothing, the key is read again by the exact path. A true patch always has a row or a delete.
- If another layer has a later delta of the key, or a checkpoint might, the key is compared first. This is the one case that can wait for the disk on a network thread.

`PatchHashClashTest` makes such a pair of keys.

## What a read costs

`trials/PatchCost.java` reads 100 uneven keys of 200 bytes from 2 million, through an embedded reader, which is the server's read path without sockets. Each patch has a different 1% of the keys, and every answer is checked.
The figures are CPU time for a key, the caller's included. Each is the median of 25 rounds in one run, on shared cores.

| | No patch | 4 patches | 32 patches |
|---|--:|--:|--:|
| Searching each patch's index | 298 ns | 830 ns | 3,765 ns |
| A Bloom filter for each patch | 359 ns | 420 ns | 925 ns |

The two figures without a patch are of the same code, and show the noise between runs. The guess had been 15 ns for an index, and it was about 110.
The filter is built from the index alone, so a restart reads no rows. It takes two bytes of heap for a key.
One table for all of a version's patches would make the cost independent of their number, but each kept version would need its own.

On a quiet 32-core virtual machine, three runs of each build in turn gave:

| Build | No patch | 4 patches |
|---|--:|--:|
| Just before patches (b157bce5) | 474, 441 and 433 ns | |
| With patches and their filters | 336, 340 and 387 ns | 423, 425 and 414 ns |

So a plain dataset did not get slower, and four patches add 27 to 87 ns a key. Nothing in the change should make a plain read faster, and why it measured so was not found.

## Checkpoints

A checkpoint covers the patches that are no newer than its cut, and their keys then read through it. Newer patches go on reading the stream from their own cuts. So they can still be rolled back, or stay over the next full push.

## Rolling back

At first, a rollback whose patch version was no longer kept went on to the previous full push. In a random schedule, a third rollback thus led to the empty version 0. It is now refused, and `--to` names the target.

## Not built: merging

Servers don't merge patches, so a version has at most 32, each with a topic of its own. At 7,500 partitions, a day of hourly patches is 180,000 partitions in the log, which has not been tried. A dataset that never gets a full push runs into the limit.
A merged layer must keep each row's patch, for its cut and for the next full push. Writing the patches one after another would let a row's place in the file tell that, and leave values as they are stored.

## Not built: checkpoints that are no versions

Serving a checkpoint under the same number looked like a small change, since earlier versions already get theirs so. It would break Forward. A row from a checkpoint answers with position 0, and so does a deleted key that the checkpoint leaves out.
Today the new number keeps the session away from a replica or an embedded reader that is cut off short of the cut. Without it, every reply from a checkpoint needs that cut as a floor for the session. Clients of 0.3.0 can take a floor only on answers that the server
has unpacked. The earlier versions are exposed only to a client that goes on reading one for a whole checkpoint age. This is from reading the code, and no test shows it.
