# W1125: Lettuce's cluster `mset` of two datasets fails, and is saved in part

**Found by** a tester, a model, who tried to break the fix of W675.

**How it showed.** An `mset` of `{a}:k` and `{b}:k` with one bad value threw `ERR`, and the other value was saved.

**Cause.** The two names have two slots, so Lettuce sends two commands.

**Open, and no gateway can fix it.** The two commands are byte for byte what two threads send that share the connection and each call `mset` rightly, and the first may be answered before the second arrives. Refusing them would refuse every `mset` in cluster mode.

**The safe way.** Keys may now be written `{TAG}DATASET:KEY`. One tag keeps a call of several datasets whole, so such an `mset` is refused whole, and an `mget` of a group's members reads one version.
Demanding one tag of every call would refuse `{DATASET}:KEY`, which is right for calls of one dataset.

**Tests.** `RedisClientsIT.andOneOfTwoDatasetsUnderOneTag`, and `andOneOfTwoDatasets`, which is expected to fail.
