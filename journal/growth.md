# More partitions under traffic

## The problem

A dataset's partition count was fixed. One that had outgrown it had to be made anew under another name, which ended its sessions, cuts and rollbacks.

## The stream does not grow

The design that was modelled beforehand starts a new stream topic, a generation, and closes each old partition. That touches every writer, cut, token and feed mark, and the log nodes, which must refuse appends after a close
even across a failover. An existing Kafka could not grow at all. It was not built.

What a dataset outgrows is the size of a partition and the reads that its servers can take. Neither has to do with the stream. So only the rows' partitions double, and each follows its parent's partition of the stream and passes over the
writes of other keys. Offsets stay what they were, so nothing that names one had to change.

The price is that growth adds no capacity for writes, and that each doubling doubles the reads of the stream from the log. Hence the limit of six doublings.

## Numbers

Partitions are ranges of the hash, so the natural numbers for the children of `p` are `2p` and `2p + 1`. But then every replica's folder, report and placement would change its meaning at one moment. The children are `p` and `p + count`
instead. Every replica stays where it is, and whatever has fewer partitions, be it the stream or an old push, has the keys of `p` in `p % count`. It costs one bit reversal for a key, and only in a dataset that has grown.

## Old pushes

A new partition first loads its parent's whole base, which needs no new code and serves every kept version at once. The rewrite that erasure had brought then splits each push. Splitting first would need less space, but the old
partitions would have had to hold both forms and swap them just as clients move. Doubling once at a time bounds the space at twice the dataset.

## Giving keys up

The old partition must stop storing the writes of keys that have moved, and a server that doesn't know of the growth must not answer for those keys from such a store. That can happen in two ways.

- It follows a leader that knows. So each reply of the feed says after how many doublings its source keeps keys, and such a follower turns to the log. At first it only refused the chunks, and then chose the same leader again for ever.
- It restarts with an older control state. So a replica notes on disk that it is about to give keys up, and doesn't serve under a state that lacks the growth.

Scans name the count that they assume, and are refused by a replica that has given keys up since. So an export never silently lacks rows.

## The count of streamed keys

After two growths, a push's check said that a dataset with at most 192 keys had 417 streamed ones. No read was wrong, and `tarn verify` counted 169.

The figure is the sum of the entries in the partitions' stream indexes. A partition stops storing the writes of keys that have moved, but keeps their earlier entries until a trim, while the new partition has them too.
So each doubling adds half of the keys that were streamed before it. Deleted keys count too, and a key that has a put and an addition counts twice. `GrowthTest` shows the first cause alone: 200 keys count as 200, then 308, and then 411.

The figure is an upper bound, so the check can only refuse too much: the first full push of a dataset that has doubled twice may need `--confirm=key-count`. The refusal now says "up to". An exact count would have to read each key, since the
index has only hashes. Doubling the count of the newest partitions would be right on average, but with `--place-by` it can be far too low, and would then let a short push through.
