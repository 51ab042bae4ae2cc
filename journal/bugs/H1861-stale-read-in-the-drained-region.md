# H1861: a client in a drained region got an answer that lagged by 16 s

**Found by** [the last check](../last-check-0.6.0.md), which a model made. A run of release 0.5.0 had shown the same, and it was then counted under H1420.

    lab/check/run regions --seed 55104 --minutes 1.9 --rest 5 --faults drain --no-wipe     # on seven cores, which it fills

**How it showed.** West was drained, and its servers were wiped and rebuilt. One batch-get of a client in west lacked writes that had been saved 10 to 12 s before, in five keys. It reported its lag truly.
It was the only such read among 129,552. The manual doesn't count a drained region as healthy, but the client could have read from one that is.

**Cause, not proved.** The five keys were all in partition 4. A server of west had warned 5 s earlier that this partition lagged by over 10 s, and no server of another region warned of it. So the answer probably came from west.
`KnownReplica.rank` puts a replica abroad that has just lagged by 5 s below those of a drained home, however far those lag.

**Before the fix** it had no test of its own. That of H1420, `HeavyBugsIT.readsStayFreshWhileADrainedRegionIsRebuilt`, runs the same seed and fails for any broken Fresh. The command above shows it by chance, and has done so in one run each of two releases.

**Fixed, in simulation only.** The run above was not repeated. A review found two causes by reading, and tests show both.

- `BatchGet` never compared lags. It took the last stale answer, or the first that it had set aside. It now takes the freshest for each key.
- A drained home that the control state called sound ruled out every other replica, and one lagging partition ruled out a whole region. Past a lag of 9 s, a read now asks every replica that is up if its home is drained.
  Elsewhere it also asks drained servers, and replicas whose own lag was under 9 s. A drained home's replica that lags no longer outranks those abroad.

From a home that isn't drained, a read still doesn't go to a region that reports any lag in the dataset, since all do while the log is down.

**Cost.** While all replicas lag by over 9 s, a read from a drained region asks each that hasn't said so in the last second.

**Tests.** Nine cases of `ReadTest` failed before, all with a lag of 16 s: `theFreshestOfTheStaleAnswersIsTaken`, `aReplicaThatHasLaggedBearablyIsStillAskedBeforeFreshIsBroken`,
`aDrainedHomeThatLagsIsLeftForAnyReplicaThatKeepsFresh` and `aDrainedServerIsAskedBeforeFreshIsBroken`.
