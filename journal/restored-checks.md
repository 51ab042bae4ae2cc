# Restoring the checks that had been loosened

**The problem.** A review of release 0.3.0 found seven checks that excused more than the promises do. Each had been loosened to get past
a failure, and each could therefore hide a bug.

| Check | Before | Now | Planted fault, and what the restored check did |
|---|---|---|---|
| Expiry under clock skew | With any skew, no value had to expire | After recovery the simulation runs on for the skew and one time to live, and every value must then have expired | Leaders expire nothing while the log's time is in doubt. 16 of 400 schedules broke Lag |
| Fresh in `RandomSchedule` | Excused everywhere, for the whole of any schedule with a fault | Excused only in the regions that faults may strike, while a fault is in force, and everywhere while the whole log is stopped | Leaders stop reading the log while any region is dead. 6 of 100 long schedules broke Fresh, and 9 broke Served |
| `Shape.TINY` in `EventTimesTest` | The writes were stopped before recovery was demanded | Recovery under writes, for every shape | None was needed: 13 of 100 schedules failed on [H143](bugs/H143-copy-from-abroad-never-ends.md) |
| `slow-region` | Served and Fresh were excused in the slow region | Neither is, until the region is lost | Clients fail a read whose lag is between 2.5 and 9 s. 1,931 reads broke Served, in the slow region too |
| `overload`, `hot-prefix` | Served was excused in the whole region | It isn't | An overloaded server refuses the quiet datasets. 3,196 and 516 reads broke Served. CI runs these short forms, which have slowed servers and no limit of 5 ms |
| `region-and-node` | Left out of CI, with Fresh excused everywhere | In CI. Only writes saved within 2 s of the second failure may stay unseen | Leaders read nothing from the log for 18 s, from 8 s after a region is lost. The demand counted 154 stale reads, and nothing else failed |
| `CompressionIT` | Three groups of checks, exports included, were retried for a minute | No retry | The first export fails. The test failed |

**Fresh needed longer schedules.** The promise allows 10 s, and 19 schedules in 20 last under 14 s. So `longFaultsLeaveTheOtherRegionsFresh` adds 100 of 40 s.
The existing schedules draw the same faults as before, and all 2,000 passed the stricter checks.

**A plant that wasn't noticed.** Followers that stay with a stale leader broke nothing in those 100 schedules. Presumably the
controller's new line, or the clients' choice of fresher replicas, covers for it; that wasn't looked into.

**Two first attempts were stricter than the promises.** `region-and-node` without any excuse broke Fresh 17 times, and the examples that it printed were all of one write, which was acknowledged just
before its leader was killed. The partition's last copy can't know that the write was saved. And seed 15 of `LargeRowsTest` broke Fresh while all controllers were
down and a record named an unknown schema, at which replicas must wait. Neither is steady state, so exactly those two cases are excused.
