# H1951: servers that restarted together during the recovery of a lost log never served again

**Found by** a tester who followed the runbook for a lost log, with faults.

**How it showed.** The region that serves the old data was restarted after the controllers had got the new cluster's id. Its replicas waited for the old log, and all reads failed until the recovery's end.

**Cause.** A replica serves without its log only if it knows that the log is lost. That was kept in memory, and the new controllers don't say so.

**Fix.** A server saves that beside its control state, until a fresh state clears it.

**Test.** `LostRecordsTest.serversThatRestartTogetherAfterTheWholeLogIsLostServeWhatTheyHave` failed without it. The tester's script passed with one server in the region, in one run.

**Cost.** One small file, while the log is lost.
