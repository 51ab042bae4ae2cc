# O12: reads in a session failed where others worked

**Found by** testers, models: reports review.md and record.md. It has three parts.

**Fixed: shortened tokens** failed at 15 s of lag, and in a client that started while the log or the controllers were down.
[W12](W12-suspension-understates-lag.md)'s horizons ask for positions and not for a lag.
`LargeTokenTest.aReplicaThatHasItAnswersWhateverItsLagEvenToANewClient` shows it. Such a token still fails where every replica in
reach is over 15 s behind another region's, since it no longer says which of those writes the session saw.

**Explained: one read ended as `UNAVAILABLE` after a cut had healed**, with "didn't reach the expected state within 184 ms". Only
one wait of a read gives that text: a replica has answered under a schema that the client doesn't know yet. So the read had spent
all but 184 ms of its 10 s in the cut, and the state took longer to arrive. This was read in the code, and nothing was changed.

**Open: the whole log stops within about 200 ms of a plain Redis write**, or of an HTTP write without `session`. The write is
saved and no replica has it, so that session's reads of its partition fail until the log is back. No answer is right once the
write was acknowledged. The only fix is to wait for a replica first, as every session that was asked for does. That costs about
100 ms for each write, or each turn of a pipeline, also for callers who never read; `sessions.md` has the figures. It was not
made the default, as the loss of the whole log is beyond what Served promises. `TARN.SESSION` with a token turns it on.

**Test.** `WriteTest.anImplicitSessionReadsOnIfTheLogStopsJustAfterItsWrite` is expected to fail.
