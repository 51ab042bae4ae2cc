# Confirming values, and showing writes late

## The problem

At 1 KB a value, a bare C sender is only 2.15 times as fast as Valkey, since both spend their time in the kernel's TCP. A
larger gain needs fewer bytes. And in a cluster, 94% of the reads over 5 ms were a session waiting at a replica that was a few
milliseconds behind the one that had shown it a write.

## Conditional gets

A value is known by its dataset, version, key and position, so a request names the position of each value that the client
holds. For a pushed value the server only has to find that the stream lacks the key; it touches neither the base's index nor
the value. For a streamed one the index's offset decides. The positions follow the keys in the request, where release 0.1.0
doesn't look, so old servers simply send everything.

| Not confirmed | Why |
|---|---|
| A streamed value with a time to live | It changes while its position stays |
| A pushed value under a checkpoint | The checkpoint's entry can expire too |
| A row with a delta | Its position doesn't come from the index |

| The client's cache | Share of the client's CPU | Kept |
|---|---|---|
| Caffeine behind a doorkeeper | About 30%, mostly look-ups: each is a chain of cache misses, one key after another | No |
| `CacheTable`: buckets of tags, a batch found stage by stage, CLOCK eviction | About 13% | Yes, for both kinds of cache |

Those are single profiles of 600,000 keys/s at Zipf 0.99 on a loaded machine, so they show shares and no rates.

## Showing late

| Option | Why not |
|---|---|
| Hold each chunk for 100 ms before applying it | A leader forwards from its store, so its followers would wait twice. Ids, deltas and snapshots all need the index to be current |
| Index a chunk later than it is stored | The same dependencies |
| **Apply at once, remember what the last 256 writes overwrote, and let a look-up step back** | |

Showing a write early is always right, so whatever is hard is simply shown: a write whose predecessor has been compacted or
forgotten, and any stream with partial updates. Reads move the shown position on, so it needs no timer, and a replica that is
seldom read shows everything at once.

## Wrong guesses

- **That the previous put is what a key read as.** A `set` between two puts is in no index, and a delta leaves it out once
  the later put is stored. Review found it; stepping back is now off wherever the stream has a partial update.
- **That it works with a time to live.** The earlier put may have expired by the store's clock though the hidden one renewed it
  in time, which would show an absence that never was.
- **That a replica could sample its position while it catches up.** It then showed where it had come from, and four rebuild
  tests failed.
- **That a position names one value for good.** After an operator accepts a loss, offsets are used again, so servers
  confirm no streamed value of such a dataset. Having clients forget their values instead left a gap until they heard of the loss.
- **That a probe's round trip can feed the usual latency.** It pulled the estimate down under overload, and goodput in
  `OverloadTest` fell from over 1,800 reads to 81.

## Not built

Flat look-ups, a loop of our own, and finished files for pushes. [The client's read path](client-read-path.md) has naming a new
version late, and why hot keys still share reads.
