# H155: slices cost extra copies in a small region (open)

**Found by** `PlannerTest`, once slices began at six servers: seed 64 made 12 copies where the bound was 10.8. The bound was raised at first, which was wrong.

**Cause.** A slice must stay whole, so a change of servers forces copies that a free placement wouldn't need. In return a batch-get on six servers takes 2 messages in place of 2.7.

**Tests.** The original bound is kept as a test that is expected to fail. A second test bounds the copies that the slices force.
