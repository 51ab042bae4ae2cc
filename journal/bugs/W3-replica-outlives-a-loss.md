# W3: a follower that was away served the lost history as fresh

**Found by** a tester, a model, from a lead in the simulation.

**How it showed.** A server was down during `accept-loss`. On its return it took its leader's freshness, kept the lost records,
and lacked newer writes, also in sessions.

**Cause.** Histories were compared only within a chunk. None comes to a follower that is ahead, and one from a compacted store
may lack the fingerprint.

**Fix.** Each stream store notes how many losses had been accepted when it last matched the log. One with a lower count takes no
feed until it has compared its last record with the log's, and is dropped if they differ. Replicas feed each other only at
equal counts. A store of an earlier release has no note, so it is checked once, which finds one that this bug has marked unless
it has followed the new history since.

**Wrong guess.** A store without a note was dropped if it differed. But it may have been through the accepted loss, and hold the
only copy of a later one: a log that lost its end during the upgrade cost every replica those records, with no halt. It now halts
as over a new loss. A dataset without a loss notes 0, so only stores of an earlier release are in this doubt.

**Options.** Dropping every store of the dataset would stop reads of the partitions that lost nothing.

**Cost.** After an acceptance each replica appends one heartbeat and reads one record. One that was away needs the log to start.

**Test.** `AcceptedLossTest.aServerThatWasAwayGivesUpTheLostRecordsToo`.
With the check taken out, its case fails in which the log has grown past the server. The tester's script no longer shows it.
`LostRecordsTest.storesOfAnEarlierReleaseKeepWhatTheLogLosesDuringTheUpgrade` failed before the second fix.
