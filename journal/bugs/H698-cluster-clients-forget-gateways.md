# H698: in cluster mode, redis-py forgot the other gateways

**Found by** a tester, a model.

**How it showed.** All reads failed while the gateway in use was down, though the client had been given three.

**Cause.** It replaces its addresses by those that the cluster names, and a gateway named only itself.

**Fix.** `CLUSTER SLOTS` and `SHARDS` name the other gateways as replicas, those of the same region first.

**Cost.** None.

**Test.** `RedisTest.clusterClientsLearnOfTheOtherGatewaysAndOfTrouble`.
