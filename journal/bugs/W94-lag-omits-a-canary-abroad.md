# W94: a read that failed over out of a canary's region understated its lag

**Found by** the last run of an independent checker, and explained by a tester, a model: profile `tls`, seed 2418.

**How it showed.** As east's cut healed, two of its reads got version 3 with lags of 3.9 and 1.6 s. East's canary, version 4, had been saved
4.7 and 9.5 s before they began. The values were right for version 3.

**Cause.** A request says only that its caller is abroad, not where. So `DatasetView.currentVersionFor` can't name the caller's canary, and the
client hadn't heard of it.

**Fix.** A server notes when it last knew that another region's canary had not begun, and keeps that for as long as the version before. A reply
to a read of that version from abroad counts its lag from then. It ends with the canary's region and number, and the lag for all other regions.
A client of that region goes on to the canary, and any other takes the smaller lag.

Gateways and caches get their answers from the same code of the client. An embedded reader follows the control state as its own region sees it, and
an export's lag is that of the stream under the version that it names. None of these needed a change.

**Options.** Requests could name the caller's region, but a server of 0.2.0 takes any further byte or bit for a held value or a schema, while its
clients ignore the end of a reply. Counting the canary for all callers would make other regions' failovers look stale for as long as it lasts.

**Cost.** That does happen to a client of 0.2.0, which can't tell: at a server outside the canary's region and its own, its lag is too high, and a session
whose token it has shortened needs a server of one of those two. A server of 0.2.0 still leaves the canary out. Such replies grow by 16 bytes and the region's name.

**Test.** Two cases of `CanaryTest`, which both failed without the fix.

**Rerun.** The checker's seed was not run again. On real processes, with a canary in east and only west's servers up, clients of both releases read the canary in east,
and the version before in central. There the lag was under 0.7 s, and 23 s for the client of 0.2.0.

**Since 0.4.0.** Servers and clients from before 0.3.0 are now refused. See [old programs](../old-programs.md).
