# H693: `tarn status` missed a frozen gateway

**Found by** a tester, a model.

**How it showed.** A gateway that had been frozen for 30 s was shown as up. `CLUSTER INFO` said `ok` with no server in reach.

**Cause.** The status only opened a connection, which the kernel takes. The other answer was a constant.

**Fix.** The status also asks `/ready`, and `CLUSTER INFO` gives the same answer. Where the metrics port can't be reached, the status goes by the connection as before.

**Cost.** One more request for each gateway.

**Test.** `GatewaysTest` and `RedisTest.clusterClientsLearnOfTheOtherGatewaysAndOfTrouble`.
