# W675: in cluster mode, one `mget` mixed versions and a refused `mset` was mostly saved

**Found by** a tester, a model.

**How it showed.** Lettuce's cluster client returned two versions in about one call of a thousand, and saved nine of ten rows.

**Cause.** Cluster clients split a call by hash slot, even if one node has every slot.

**Fix.** Keys may be written `{DATASET}:KEY`, which gives a dataset one slot. The manual tells cluster clients to. The scripts pass with their keys written so.

**Cost.** None.

**What remains.** With plain keys the client still splits the call. The gateway gets separate commands that are the same as a pipeline's, so it can't tell. Not tried: naming a port of its own to cluster clients, which refuses plain keys.

**Test.** `RedisTest.aDatasetsNameMayBeAHashTag`.
