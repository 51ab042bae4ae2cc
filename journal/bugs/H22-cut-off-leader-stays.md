# H22: a log node that loses its links to other regions goes on leading

**Found by** a tester, a model: report review.md.

**How it showed.** A node without a vote lost its links to the other regions, and still reached the quorum's leader. Writes
to its partitions failed for as long as that lasted.

**Cause, as reported.** Only voters probe, and `Probes.linkTo` and `Survey.link` take a region's best link.

**Open.** No fix has been tried.

**Test.** `CutLinksTest.aNodeThatReachesOnlyItsOwnRegionSitsOut` is expected to fail. It shows that the verdict ignores such
a node even when given its links. A fix that judges by waiting writes needs a test on real nodes in its place.
