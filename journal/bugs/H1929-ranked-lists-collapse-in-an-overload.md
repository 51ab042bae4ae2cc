# H1929: an overload of ranked lists answers almost none, and takes other prefixes with it

**Open.** Two testers, both models, found it on release 0.6.0, with `recorded/ordered_lists_collapse_in_an_overload.py` and `changes/hot_long_prefix_fails_other_lists.py`.

**How it showed.** At twice their peak, servers answered at most 1% of it for a prefix of over 1,500 rows. A quiet prefix lost 24 to 30 of its 30 lists. With 1,400 rows, the
servers kept their peak.

**Cause.** `ListRead.expand` moves such a ranking to `ReadTier.WAITING`, which is one plain queue for each dataset, without a cutoff or a line for a prefix. The queue stands
at the timeout, so each list is ranked just as its caller leaves.

**Why it is open.** No fix has landed, for lack of time. That lane needs the lines that the network thread has.

**Tests.** In `RankedListOverloadTest`, `twiceThePeakIsAnsweredAtNearlyThePeak` and `anOverloadOfOnePrefixFailsNoListOfAnother` are expected to fail. They run the real
`ReadService` on virtual time, and charge 40 ms for each ranking. Of a possible 250 lists 47 are answered in time, and 2 of the quiet prefix's 20. Below the peak all are.
