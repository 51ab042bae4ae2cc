# The client's cache is one more replica

A cache with a time to live breaks three promises: it mixes versions in a batch, takes sessions back, and hides its age. So
each entry keeps what a replica's answer has (version, stream position and freshness), and must pass a replica's tests.

## Forward

A session has one position for each partition, and a reply gives only the position of the key's own write. That leaves:

| Rule for a hit | Result |
|---|---|
| The entry reflects the session's position in its partition | Right, but one streamed value rules out the partition's older entries. Fetching those again shows newer writes, which rules them out again |
| The cache never replaces an entry with an older one | Wrong after an eviction: a lagging replica refills the key with a value that a session has seen past |
| **The session remembers which keys its positions came from** | Right whatever the cache has held. Up to 4,096 keys; beyond that, and for tokens, writes and uncached reads, it falls back to the first rule |

We built the last, and [went back to the first](client-read-path.md#the-cache) once servers could confirm an entry. Servers are still asked for whole partitions' positions, so nothing changed on the wire.

We first let a session keep that knowledge when it gave out a token. But the token's holder can read another key's newer value
below the same positions, and hand the token back unchanged; a caller who then keeps the old object is taken back. A history
from separate machines broke Forward once, in a way that fits this. The simulation had missed it, as its
sessions always continue from the token. Giving out a token now drops the knowledge, and a unit test covers it.

## Evidence

`ReadCacheTest` has a case for each promise. The simulation runs its random faults with caches and compressed pushes, and
checks lag to the millisecond: 2,000 schedules passed. It caught each of three planted bugs (no session check, a second of
lag hidden, hits mixed with another version) within 22 seeds.

## What it saves

[The figures](figures-0.1.0.md#the-clients-cache) show that a cache saves keys, but hardly any messages on
large batches: of 100 keys some always miss. It doesn't cure fan-out, and it costs the client CPU, so it is off unless a read
names one.
