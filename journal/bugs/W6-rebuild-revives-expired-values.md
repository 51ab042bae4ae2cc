# W6: rebuilt servers brought expired counters back

**Found by** a tester, a model.

**How it showed.** After all servers were wiped, counters that had expired and started again from 1 read 1,001.

**Cause.** A checkpoint kept an expired delta if its key had been written since the cut. A replica that started at the trim mark
never saw the heartbeat that had expired it, so the next write renewed it.

**Fix.** A checkpoint drops all that had expired at its cut. A store has clocks only at its chunks' ends and in its updates, so
`ClockAtCut` takes the first of those past the cut, for each key.

**Options.** Scanning on to each key's first write after the cut would read days of the stream. One chunk is enough, since every
replica sees the records from the cut on.

**Cost.** One more chunk is read for each checkpoint. One of 0.2.0 stays as it is until the next replaces it.

**Test.** A case in `MergedRowsTest`, which failed before the fix. `MergeReplayTest` in the simulation wipes all replicas past a
trim, and compares with a plain replay. The tester's script no longer shows it.
