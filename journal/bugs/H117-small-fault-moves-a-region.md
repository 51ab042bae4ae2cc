# H117: a small fault sends all of a region's reads abroad

**Open. Found by** a tester, a model, on real processes, and on 1,500 stand-in servers a region.

**How it shows.** With east's controllers stopped and all its servers well, all reads had left the region within 7 s. The same followed the loss of one slice of four,
and of 3 servers of 1,500. Every read then pays the round trip, and the links between regions carry the whole load.

**Cause.** `Progress.assessPartitions` marks a whole dataset as behind for one unserved partition, and `States.healthy` needs the controller's heartbeat.
`Router.replica` then marks every local server as avoided, which `Replica.rank` puts below the remote ones.

**Proposed cure, not tried.** Go abroad by partition, when its local replicas are down, refuse or lag. Only a drain should move a whole region.
A region without a controller may miss a swap, so its reads must still leave once a newer version is current elsewhere.

**Tests.** Both cases of `LocalReadsTest` are expected to fail. They run the real controllers, servers and client in the simulation. Before the fault none of 20 reads
leaves the region, and 8 s after it all do.
