# S46: a server that stayed on 0.2.0 skipped saved writes for good

**Found by** a tester, a model.

**How it showed.** A server was down during the upgrade, and started once more on 0.2.0. It skipped an `HDEL` as malformed. Once it
was upgraded it served without that write, and `verify` failed.

**Cause.** 0.2.0 waits at a record of a newer format only while its control state is stale, and it still gets a fresh one. The
upgrade then took its stream store for whole.

**Fix.** As for [W57](W57-upgraded-replicas-differ.md): a store of an earlier release is fetched again, and not served before, if the cluster
was in format 3 when this process first had a current state.

**Options.** Withholding the state from such a server would also stop the clients of 0.2.0, which ask in the same way. The format in
its saved state can lag behind what it skipped.

**Cost.** A server or embedded reader that is upgraded late fetches all its streams again, whether or not it skipped anything. While it
still runs 0.2.0, this release can't change what it answers.

**Test.** `RefetchTest.butNotOneWhoseServerWasUpgradedAfterTheClusterAndNoReadSeesIt`, which fails without it.
The script shows nothing.

**Since 0.4.0.** A server from before 0.3.0 now gets no control state, and may not start in a cluster of format 4. See [old programs](../old-programs.md).
