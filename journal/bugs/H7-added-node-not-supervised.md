# H7: a log node that was added wasn't supervised

**Found by** a tester, a model.

**How it showed.** An added node's disk hung. It was never benched, and writes failed. A retired region's links stayed `cut`.

**Cause.** The supervisor took its nodes and voters from the file, once.

**Fix.** It takes them from the `Roster` five times a second: the members that have joined, and retired nodes that still count.

**Cost.** Its verdicts start afresh when the nodes change, so a benched node may return for the 2 s that a new one takes.

**Test.** `ChangingMembersTest`. It failed with a roster that ignores the record. The tester's script no longer
shows it.
