# S51: after an upgrade, the only copy of lost records couldn't be exported

**Found by** a reviewer, a model, by reading. It was shown by a test, and not on a cluster.

**How it showed.** A store of an earlier release had a record that the log had lost, and the log held the stream back. The replica neither
halted nor served. So an operator could only give the record up.

**Cause.** Before such a store is fetched again ([W57](W57-upgraded-replicas-differ.md)), it is compared with the log. That began with a heartbeat,
which a held stream refuses, and so never ended. The check after an earlier accepted loss is the same.

**Fix.** If the heartbeat fails, the replica reads from its position, and the log tells it if that history is gone. It then halts and serves, as any other does.

**Options.** Serving whenever the check fails would show the gaps of such a store in any outage of the log.

**Cost.** A check that fails takes up to 2 s longer.

**Test.** `RefetchTest.anOnlyCopyIsServedWhileTheLogHoldsItsStreamBack`, which failed before.
