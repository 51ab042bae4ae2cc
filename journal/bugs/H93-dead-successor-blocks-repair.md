# H93: a dead successor kept a partition from being rebuilt elsewhere

**Found by** a tester, a model, who read the fix of [S50](S50-replaced-witness.md). It was not run on a cluster.

**How it showed.** With all of a partition's replicas in a region gone, and then their successors too, the planner gave it to no spare.

**Cause.** That fix keeps a failed joiner placed until some member follows the log. It also went on counting as one of the partition's copies.

**Fix.** It stays placed, but takes no place in the plan and none of the budget. A joiner that is stuck keeps its files, so it is passed over only while
the partition has no more joiners than copies.

**Cost.** A partition may have more joiners than copies until one of them is fresh.

**Test.** `PlannerTest.sparesTakeOverFromDeadSuccessorsOfTheLastCopies`, which failed before. S50's case now allows a second joiner beside the one that must stay.
