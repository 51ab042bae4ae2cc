# H69: a log node whose own links were slow went on leading

**Found by** reading the fix of [H63](H63-node-cut-from-one-region.md), and then shown on real nodes.

**How it showed.** A node without a vote was 2.1 s from the other regions, and near the quorum's leader. Their writes to its partitions failed
for as long as that lasted, and the status named no cause.

**Cause.** A region counts as near as its nearest node. This one still answered probes, and its followers stayed in sync, but writers wait only 2 s for an answer.

**Fix.** Voters also name the nodes that answer 250 ms later than the nearest of their region. Such a route counts as H63's lost one does,
so the node leads nothing. If every other region finds its route slow or cut, it is benched too, since each save would wait for its copy.

**Cost.** A node that is merely so busy for 2 s sits out for 10 s, where the others can save without it.

**A route that only writers have lost** is still unseen, and stays so. Their writes to that node's partitions fail with an error, and nothing is lost.
Only a writer could report it, and then one application behind a wrong firewall could move every leader away from a node, or from each in turn.
The log's promise covers its own nodes, regions and links.

**Test.** `CutLinksTest.aNodeWithSlowLinksLeadsNothingAndSitsOutIfAllAreSlow`, which fails if slow nodes are ignored. On real nodes writes failed before the fix. With it the
node was benched after 4 s, and none failed.
