# W675: in cluster mode, one `mget` mixed versions and a refused `mset` was mostly saved

**Found by** a tester, a model.

**How it showed.** Lettuce's cluster client returned two versions in about one call of a thousand, and saved nine of ten rows.

**Cause.** Cluster clients split a call by hash slot, even if one node has every slot.

**Fix.** Keys may have a hash tag, and the manual tells cluster clients to write them all as `{tarn}DATASET:KEY`.

With other keys Lettuce still splits the call, so `SplitCalls` refuses the parts, and names the spelling that works. A part is an `MGET`, `MSET`, `DEL`, `UNLINK`, `EXISTS` or `TOUCH` whose keys share any slot but that tag's, from a library that calls itself Lettuce, at an address and for a user for which Lettuce has asked for the cluster's layout.
At first only `MGET` and `MSET` of plain keys were refused, which left a split `del`, and [calls of two datasets](W1125-cluster-mset-of-two-datasets.md).

A port of its own for cluster clients would have been exact. But it would have cut off every cluster client, also correct ones, wherever firewalls or the cluster file have no third port.

**Cost.** A Lettuce cluster client must change its keys before it can use those six commands, even for one key. Release 0.4.0 takes no tags, so such a program has no spelling that both releases take, and must change over with its gateways. A plain Lettuce client at the same address gets that refusal for a call whose keys share a slot, such as one of a single key.

A restarted gateway used to forget a running client. Lettuce's cluster client sends `CLUSTER MYID` as its main connection comes back, so that now counts as asking for the layout.

**What remains.** A part that arrives before that `MYID` passes. Other libraries that split silently aren't recognized, such as redis-py in its `delete` and `exists`.

**The attempt.** `trials/W675-redis-py-needs-the-tag.patch` treats redis-py as Lettuce. Its split `delete` was then refused. But all four of `RedisClientsIT`'s other cases with redis-py failed, and its plain client was refused an `EXISTS` of one ordinary key.
A cluster client's pooled connections send nothing that a plain client's don't, so the two can be told apart only by address and user. It was undone, since it breaks correct programs. The fix for Lettuce has that same cost.

**Tests.** `RedisTest.aDatasetsNameMayBeAHashTag`, `onlyWhatAClusterClientMayHaveSplitIsRefused` and `aRestartedGatewayKnowsAClusterClientAsItReconnects`, and `RedisClientsIT.andOneOfPlainKeys` and `andADelOfPlainKeys`, which was an expected failure.
`RedisClientsIT.andADeleteOfRedisPysClusterClient` is the expected failure for what remains.
