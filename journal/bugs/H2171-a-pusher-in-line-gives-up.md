# H2171: a pusher that waited 3 minutes for its turn gave up

**Found by** the tester of [the log's window](../log-overload.md), by reading.

**How it showed.** `log-overload/run rate=30 run=15 squeeze rate=40 push=300,1300,1024` failed a block after 190 s with "no log node answered in time", while the leaders answered.
That was one run, on crowded cores, and most of its blocks failed in another way, as below.

**Cause.** A waiting block expired once its appender had saved nothing for 3 minutes. Turns go round, so with many tasks and little room a round takes longer than that.

**Fix.** A leader's answer to an ask counts as progress too. A block whose leader is silent is still sent after 6 s, and so still fails in the end.

**Test.** `SharesTest.aPusherKeepsItsPlaceForAsLongAsItsLeaderAnswers`. The fix was not rerun on real processes.

**What remains.** In that run the push's partitions fell out of sync and stayed so, and blocks that had been sent expired after 3 minutes. A push of 2 MB blocks from 270 tasks over links of 20 Mbit/s, also on crowded cores, saved almost nothing once the leads had moved abroad.
The suspected cause is that all waiting tasks send a block after the same 6 s of silence. Neither run has a control.
