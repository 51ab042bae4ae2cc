# H1929: an overload of ranked lists answers almost none, and takes other prefixes with it

**Found by** two testers, both models, on release 0.6.0, with `recorded/ordered_lists_collapse_in_an_overload.py` and `changes/hot_long_prefix_fails_other_lists.py`.

**How it showed.** At twice their peak, servers answered at most 1% of it for a prefix of over 1,500 rows. A quiet prefix lost 24 to 30 of its 30 lists. With 1,400 rows, the
servers kept their peak.

**Cause.** Such a ranking moved to a plain queue for each dataset, without a cutoff or a line for a prefix. The queue stood at the timeout, so each list was ranked just as its
caller left. Reads that had waited for a session, and large reads, had the same queue.

**Fix.** [Every tier has the disk's lane](../one-lane-for-every-tier.md), with the network thread's tenants and lines.

**Tests.** In `RankedListOverloadTest`, `twiceThePeakIsAnsweredAtNearlyThePeak` and `anOverloadOfOnePrefixFailsNoListOfAnother` failed before.
`AsideReadsTest.anOverloadOfAnyTierIsAnsweredAtNearlyThePeakAndSparesTheQuiet` is new, and covers all four tiers.

**Cost.** A dataset ranks only as many lists from memory at once as the server has cores.

| On real processes, one run each | Before | After |
|---|--:|--:|
| First script: lists a second that were answered, of a peak of 70 to 83 | 0 | 72 |
| The quiet prefix's lists that failed | 28 of 30 | 0 of 30 |
| Second script: the popular prefix's lists that were answered | 1 | 2,121 |
| The other prefix's lists that failed | 43 of 68 | 0 of 170 |
