# H155: slices cost extra copies in a small region (open)

**Found by** `PlannerTest`, once slices began at six servers: seed 64 made 12 copies where the bound was 10.8. The bound was raised at first, which was wrong.

**Cause.** A slice must stay whole, so a change of servers forces copies that a free placement wouldn't need. In return a batch-get on six servers takes 2 messages in place of 2.7.

No planner can do better with slices and an even load. Six servers each hold half of the partitions. When one goes, its half must be copied to the other slice, since its two mates have it already.
The five that remain should each hold three fifths, so each mate needs another tenth. That is 0.7 of the partitions in place of 0.5, or 1.4 times.

| Way out | Its price |
|---|---|
| No slices below 12 servers | A third more messages in every batch-get, to save copies in a rare event |
| No top-ups | Three servers hold a ninth more than their share, for good |
| Three pairs of servers, which each split the partitions in another way | By reasoning it keeps both the two messages and the fewest copies. It was not built, and would change how clients choose replicas |

Scattering now builds those pairs. With `Spread(6, 6)` no small region passed the bound in the test's 200 seeds, though one of 54 servers made 41 copies where 40.8 were allowed. But at 12 servers scattering
[costs 10 to 18% of the peak](../scattered-placement.md#what-it-costs-when-all-is-well), and the main job's figures are those of six servers, where it was not measured. A few more copies at a rare change cost less than that risk, so the bug stays.

**Tests.** The original bound is kept as a test that is expected to fail. A second test bounds the copies that the slices force.
