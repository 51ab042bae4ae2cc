# H117: a small fault sends all of a region's reads abroad

**Found by** a tester, a model, on real processes, and on 1,500 stand-in servers a region.

**How it shows.** With east's controllers stopped and all its servers well, all reads had left the region within 7 s. The same followed the loss of one slice of four,
and of 3 servers of 1,500. Every read then pays the round trip, and the links between regions carry the whole load.

**Cause.** `Progress.assessPartitions` marks a whole dataset as behind for one unserved partition, and `States.healthy` needs the controller's heartbeat.
`Router.replica` then marks every local server as avoided, which `Replica.rank` puts below the remote ones.

**Fix.** A region's health no longer moves its reads. A key leaves only if its own replicas are down, refuse it, or lag while the control state blames their region.
[The design's entry](../local-reads.md) has the options, and how lag stays low without controllers.

**Tests.** Both cases of `LocalReadsTest` failed before. `ManyClientsTest`, `ReadTest`, `ControlWatchTest` and the scenario `local-reads` cover the rest.
