# H6: retiring a log node refused writes, and a move to a dead one never ended

**Found by** a tester, a model.

**How it showed.** With every node up, writes were refused while copies left a retired node. Four moves to a node that had died took
every place for good.

**Cause.** A copy counted only on a member, so the audit called the topic unsafe. Nothing looked at a move once it ran.

**Fix.** A copy counts for the region of its broker's rack. No move starts to a broker that is down, one that waits for such a
broker takes no place, and one that waits for a retired broker is called off (`Moves`).

**Options.** Calling off a move as soon as its target is down would throw away the copying at each restart.

**Cost.** None known.

**Test.** `MovesTest`. It failed with the old moves put back. The tester's scripts no longer
show it.
