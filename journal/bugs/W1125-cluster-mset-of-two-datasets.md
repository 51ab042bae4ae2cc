# W1125: Lettuce's cluster `mset` of two datasets fails, and is saved in part

**Found by** a tester, a model, who tried to break the fix of W675.

**How it showed.** An `mset` of `{a}:k` and `{b}:k` with one bad value threw `ERR`, and the other value was saved.

**Cause.** The two names have two slots, so Lettuce sends two commands.

**Fix.** The two commands are byte for byte what two threads send that each call `mset` of one dataset. So a gateway can refuse the parts only by refusing that spelling. From Lettuce's cluster client it now takes these commands only under one fixed tag, `{tarn}DATASET:KEY`, which keeps every call whole ([W675](W675-cluster-clients-split-calls.md)).
Such an `mset` of two datasets is refused whole, and an `mget` of a group's members reads one version.

**Cost.** `{DATASET}:KEY` no longer does for those commands from that client. No release has had it.

**What no gateway can fix.** If only some keys of a call have the tag, their part is byte for byte a correct call, and may be answered before the other part arrives. The call then fails, so it gives no wrong answer, but the tagged keys are written.

**Tests.** `RedisClientsIT.andOneOfTwoDatasets`, which was the expected failure, `andOneOfTwoDatasetsUnderOneTag` and `aClusterClientsCallsWorkUnderTarnsTag`.
