# W1125: Lettuce's cluster `mset` of two datasets fails, and is saved in part

**Found by** a tester, a model, who tried to break the fix of W675.

**How it showed.** An `mset` of `{a}:k` and `{b}:k` with one bad value threw `ERR`, and the other value was saved.

**Cause.** The two names have two slots, so Lettuce sends two commands.

**Open, and no gateway can fix it.** The two commands are byte for byte what two threads send that share the connection and each call `mset` rightly, and the first may be answered before the second arrives. Refusing them would refuse every `mset` in cluster mode. One tag for all datasets would keep the call whole, but only for callers who use it.

**Test.** `RedisClientsIT.andOneOfTwoDatasets`, which is expected to fail.
