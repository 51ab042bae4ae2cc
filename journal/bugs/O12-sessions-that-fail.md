# O12: reads in a session failed where others worked

**Found by** testers, models. It has three parts.

**Fixed: shortened tokens** failed at 15 s of lag, and in a client that started while the log or the controllers were down.
[W12](W12-suspension-understates-lag.md)'s horizons ask for positions and not for a lag.
`LargeTokenTest.aReplicaThatHasItAnswersWhateverItsLagEvenToANewClient` shows it. Such a token still fails where every replica in
reach is over 15 s behind another region's, since it no longer says which of those writes the session saw.

**Explained: one read ended as `UNAVAILABLE` after a cut had healed**, with "didn't reach the expected state within 184 ms". Only
one wait of a read gives that text: a replica has answered under a schema that the client doesn't know yet. So the read had spent
all but 184 ms of its 10 s in the cut, and the state took longer to arrive. This was read in the code, and nothing was changed.

**Fixed: the whole log stopped within about 200 ms of a plain Redis write**, or of an HTTP write without `session`. The write was
saved and no replica had it, so that session's reads of its partition failed until the log was back. No answer is right once the
write is acknowledged. So the gateway's writes now wait for a replica, as those of a session that was asked for always did.

**Options.** [Sessions](../sessions.md) has those that were turned down. A connection can't know that its caller will never read, and an
HTTP answer has a token in any case. Java's `Session.implicit()` stays, for a caller who chooses it. Its gap is no bug: it takes the loss of the whole log,
the read is refused and never wrong, and the only cure is the wait that `new Session()` has. No part of the product uses it.

**Cost.** Each HTTP write, and each turn of a pipeline, waits for one fetch from the log. Writes to a partition within 10 ms share one
get. At first that used up a read quota, as a tester, a model, showed; servers now count no key for it ([H85](H85-a-get-passes-its-quota.md)). If no replica answers, a write takes 500 ms and an append more.

**Test.** `UnaskedSessionsTest` shows that the gateway's sessions wait, and `WriteTest.aSessionLeavesOutAWriteThatTheLogTookAlongAsItStopped`
that such a session reads on. They replace the expected failure, which used `Session.implicit()` in the gateway's place.

**Rerun.** On a local cluster the log was frozen just after a `SET`. On 0.2.0 a read failed, and with the fix five of five answered. In one
run each, at a load of 25 to 30 on 32 cores, the median `SET` went from 13 to 162 ms, and a pipeline of 1,000 from 48 to 163 ms.
