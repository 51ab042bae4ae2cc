# H22: a log node that loses its links to other regions goes on leading

**Found by** a tester, a model.

**How it showed.** A node without a vote lost its links to the other regions, and still reached the quorum's leader. Writes
to its partitions failed for as long as that lasted.

**Cause, as reported.** Only voters probe, and `Probes.linkTo` and `Survey.link` take a region's best link.

**Fix.** The rule of [H21](H21-hung-leader-never-benched.md). Its followers drop out of sync, and it is deposed 5 s later. No
node probes more than before.

**Cost.** Writes wait 10 to 13 s under that rule. [H63](H63-node-cut-from-one-region.md)'s fix keeps the lead away from it for as long as the cut lasts.

**Test.** `StallsTest`, three of whose cases fail if too few copies in sync don't count as a stall, and `HungLeaderIT` for the rule on real nodes. No test in the project cuts one node's links.
The tester's script does, and no longer shows it.
