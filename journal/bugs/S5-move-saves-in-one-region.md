# S5: two copies in one region saved a write while a partition moved

**Found by** a tester, a model.

**How it showed.** A partition moved in two regions at once. Its old and new copy in east were both in sync while central's new one
was still copying, and with the other regions' copies down they saved writes between them.

**Cause.** Kafka ends a move only when all its new copies are in sync, and `min.insync.replicas` counts copies, not regions.

**Fix.** A move adds one copy (`Moves`). Kafka then drops the old one in the same change that takes the new one into sync, so the two
never count together. The log node also refuses to save in too few regions, as in S6, which covers moves that other programs start.

**Cost.** A partition that must move in several regions does so in turn.

**Test.** `MovesTest`. It failed with the old moves put back. The tester's script no longer shows it.
