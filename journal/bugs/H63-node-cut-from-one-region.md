# H63: a log node that lost its route to one region went on leading

**Found by** a tester, a model, who attacked the fix of [H22](H22-cut-off-leader-stays.md).

**How it showed.** One of east's two log nodes couldn't reach west. West's writes to its partitions failed until that was mended, and the status
named no cause.

**Cause.** Those partitions saved with the third region, so none was stalled. A link counts as good while any node at its far end answers.

**Fix.** Each voter also reports which nodes it can't hear. A node that is up, and that all of a region's voters have missed for 2 s while they hear
others beside it, leads nothing that another copy in sync can lead. The status lists it as a link that is cut.

**Options.** The bench would not take it once west's copies had dropped out of sync, since it is then needed.

**Cost.** Meanwhile no leader goes back to its usual node. A route that only a region's writers have lost, and not its voters, is unseen: see [H69](H69-slow-node-goes-on-leading.md).

**Test.** `CutLinksTest`, for the verdict alone. It fails if the voters' lists of unheard nodes are ignored. Only the tester's script shows the move on real nodes.
It no longer shows the bug.
