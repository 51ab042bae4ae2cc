# W675: in cluster mode, one `mget` mixed versions and a refused `mset` was mostly saved

**Found by** a tester, a model.

**How it showed.** Lettuce's cluster client returned two versions in about one call of a thousand, and saved nine of ten rows.

**Cause.** Cluster clients split a call by hash slot, even if one node has every slot.

**First fix, in 0.5.0.** Keys may have a hash tag, and the manual told cluster clients to write them all as `{tarn}DATASET:KEY`. A gateway refused what looked like a part of a call, from a library that called itself Lettuce, at an address from which Lettuce had asked for the layout.
That missed redis-py's `delete` and GLIDE's `mget` (W1504), and refused sound calls of a plain Lettuce client at the same address. `trials/W675-redis-py-needs-the-tag.patch` added redis-py to the list, and broke its plain client:
a cluster client's pooled connections send nothing that a plain client's don't.

**Fix.** The port tells them apart. `CLUSTER` names a gateway's `port` + 2, which takes only keys that begin with `{tarn}`. Each node already had four ports, and a gateway didn't use that one, so no cluster file, layout or fixture changed.

| Option | Why not |
|---|---|
| Drop cluster mode | Programs that follow the manual would break, and lose their failover |
| Need the tag only in commands of several keys | A library may send a split call as single `GET`s |
| Take any one tag | The parts of a call with two tags each look whole |

**Cost.** Cluster clients with other keys must add the tag, and firewalls must let the port through.

**What remains.** If only some of a call's keys have the tag, that part is a sound command, and is carried out though the call fails. No server can see that it was a part.
That is neither a loss nor a wrong answer, for three reasons.

1. The untagged part is always refused, so the call fails. A read gives no values that could mix versions, and a write is never reported as saved.
2. Each key that is written gets the value that the caller sent for it, in its connection's order. A batch of writes is not atomic in any interface, so a failed call may have saved a part.
3. The refusal says that "this command" was not carried out, which holds. The manual tells the caller to take the call's outcome as unknown.

Nothing could end it short of dropping cluster mode, since the tagged part is byte for byte a correct call and may be answered before the other arrives. The argument is a model's, and [a second one](../review-of-the-read-path.md#two-arguments) agreed.

**Tests.** `RedisTest.thatPortTakesOnlyKeysWithTarnsTag`, and `RedisClientsIT.andADeleteOfRedisPysClusterClient`, which was an expected failure. `trials/bugs/glide_mget_of_tagged_keys.py` runs GLIDE through swaps.
