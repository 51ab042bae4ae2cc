# S1: a push without an id deleted every stream

**Found by** a tester, a model: report servers.md, from a lead in the simulation.

**How it showed.** A `beginPush` without an id, while a log node paused, was refused. Two minutes later every dataset's stream
was gone from all log nodes, and each new one went within 15 s.

**Cause.** Finding the cut made the push's topic before the fold had refused the id 0. The janitor took that topic for
abandoned, and retired 0. It then compared each topic's push id with the retired ids, and a stream's push id is 0.

**Fix.** The janitor looks at a push id only on a push's topic, and deletes a topic of id 0 without retiring anything. The
controller checks a push's id before it makes any topic. A cluster that has retired 0 is thus safe once its controllers are
upgraded. The retired 0 had a second effect: a delete that gave only a name was taken for a repeat, and did nothing. The
controller now gives such a command the dataset's id.

**Options.** Taking 0 out of the retired ids needs a record of its own, and nothing reads it any more.

**Cost.** None. Streams that were deleted stay lost: see "The stream is gone" in the runbook.

**Test.** `JanitorTest`, whose three cases for id 0 failed before the fix. The tester's script no longer shows it.
