# S50: the log stopped waiting for a server once that was replaced, and the last copy was deleted

**Found by** a tester, a model: report break4-fence-forgets-a-replaced-server.md.

**How it showed.** As [O4](O4-answers-without-lost-records.md), in a region with a spare server. A minute after the only server with the
lost write had stopped, the stream went on without `accept-loss`. Fresh reads lacked the write, and that server deleted it when it returned.

**Cause.** The log waits for the replicas that are placed now. A successor served once it equalled a stale peer, and the controller then
dropped the replica that it replaced.

**Fix.** A replica is replaced only by one that lags by under 10 s. None does while the log holds its stream back.

**Options.** The log nodes could remember the placement at the loss. They would forget it at a restart, and the server would still delete its files.

**Left.** An operator who removes that server, or lowers the dataset's replicas, gives its replica up. A replica that was still joining is
given up after 30 s as before.

**Cost.** A move doesn't end while its partition's log is down, or its new replica lags.

**Test.** `ControllerTest.aDownServersReplicasStayUntilTheirSuccessorsAreFresh`, which failed before. In the tester's script the stream now stays held,
and the write is exported.
