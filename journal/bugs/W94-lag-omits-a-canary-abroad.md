# W94: a read that failed over out of a canary's region understated its lag (open)

**Found by** the last run of an independent checker, and explained by a tester, a model: profile `tls`, seed 2418.

**How it showed.** As east's cut healed, two of its reads got version 3 with lags of 3.9 and 1.6 s. East's canary, version 4, had been saved
4.7 and 9.5 s before they began. The values were right for version 3.

**Cause.** A request says only that its caller is abroad, not where. So `DatasetView.currentVersionFor` can't name the caller's canary, and the
client hadn't heard of it.

**No fix was tried.** Requests could name the caller's region. Counting any canary in the lag of every read from abroad needs no new field, but
would make all other regions' failovers look stale for as long as a canary lasts.

**Test.** `CanaryTest.aReadThatFailsOverOutOfTheCanarysRegionCountsItInItsLag` is expected to fail.
