# S22: one broker's wrong clock expired values for good

**Found by** a tester, a model, by reading.

**How it showed.** With one broker of an existing Kafka two hours ahead, a write in a session made 6 of 30 values with a time to
live of 1 h vanish. The tester's script didn't show it: its brokers had Tarn's jars on their class path, and one of those
replaces Kafka's clock by one that ignores steps. A copy without those jars did.

**Cause.** A record without an `ExpiryLimit` expired values up to its append time. The heartbeat of a session's write had none.
Nor have writes of 0.1.0, or the heartbeat that stood in for a malformed record.

**Fix.** The default is reversed. From control format 3 on, leaders' heartbeats say that limits are required, and after one of
those no record without a limit expires anything. The stream itself says so, and so replicas agree whatever their control state,
and old logs read as they did. A replica that starts at a trim mark expires nothing by such records until it has seen a leader's
heartbeat. The session's heartbeat has a limit too.

**Options.** Reversing it for all logs would revive values of 0.1.0 in a rebuild. An offset in the control state would make
replicas wait for the controllers.

**Cost.** 16 bytes in each chunk of a dataset with a time to live, in a form that 0.2.0 passes over. In a log from before the fix,
a replica that starts at a trim mark may let an update renew a value that expired between that mark and the next heartbeat.

**Test.** Two cases in `MergedRowsTest`. The one with the wrong clock failed before the fix, and the other guards old logs. The
copy of the script no longer shows it.
