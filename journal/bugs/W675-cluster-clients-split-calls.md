# W675: in cluster mode, one `mget` mixed versions and a refused `mset` was mostly saved

**Found by** a tester, a model.

**How it showed.** Lettuce's cluster client returned two versions in about one call of a thousand, and saved nine of ten rows.

**Cause.** Cluster clients split a call by hash slot, even if one node has every slot.

**Fix.** Keys may be written `{DATASET}:KEY`, which gives a dataset one slot. The manual tells cluster clients to. The scripts pass with their keys written so.

With plain keys Lettuce still splits the call, so `SplitCalls` refuses the parts, and names the spelling that works. A part is an `MGET` or `MSET` of plain keys in one slot, from a library that calls itself Lettuce, at an address and for a user for which Lettuce has asked for the cluster's layout.

A port of its own for cluster clients would have been exact. But it would have cut off every cluster client, also correct ones, wherever firewalls or the cluster file have no third port.

**Cost.** A Lettuce cluster client must change its keys before it can call `mget` or `mset`. A plain Lettuce client at the same address gets that refusal for a call whose keys share a slot, such as one of a single key.

A restarted gateway used to forget a running client. Lettuce's cluster client sends `CLUSTER MYID` as its main connection comes back, so that now counts as asking for the layout.

**What remains.** A part that arrives before that `MYID` passes. The parts of a `del` or `exists` can't be told from ordinary commands of one key, and other libraries that split silently aren't recognized.
A port or a setting for cluster mode would be exact only by refusing every plain key there, including the sound commands of one key that cluster clients send today. That was not built.

**Tests.** `RedisTest.aDatasetsNameMayBeAHashTag`, `onlyWhatAClusterClientMayHaveSplitIsRefused` and `aRestartedGatewayKnowsAClusterClientAsItReconnects`, and `RedisClientsIT.andOneOfPlainKeys`.
`RedisClientsIT.andADelOfPlainKeys` is the expected failure for what remains.
