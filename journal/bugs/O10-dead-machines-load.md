# O10: a dead machine's load landed on two others

**Found by** the run at 3 × 300 in [scale.md](../scale.md#the-history-at-3--300), and listed by a reviewer, a model: report
review.md, B1.

**How it showed.** With a region drained and three of 30 machines dead in each other one, reads failed for 50 s. They failed
again once a region and a zone of each other were lost.

**Reproduced** in the planner alone: with 30 machines of ten servers, a machine shared all its partitions with the same two
others. The failed reads were not reproduced, since that takes many machines.

**Cause.** Slices were formed from servers in the order of their names, in which a machine's servers are neighbours.

**Fix.** Where servers share machines, each zone's are ordered by a hash, and the zones get other neighbours in each lap of the
ring. In the test no two machines share more than half their partitions, with 3, 6 and 30 zones. So one dead machine adds at most
25% to another, and not 50%. Slices are as exact as before.

**Cost.** More sets of three machines hold a whole slice. Datasets that exist keep their slices, since mixing them would copy
most of their data.

**What has no fix.** A lost zone puts half as much again on each server of the other two, whatever the placement, and a lost
region does so once more. Reads beyond the capacity that is left must fail. A server that has a machine to itself also still
falls to the two others of its slice: that is the price of a low fan-out, and needs no more room than a lost zone does.

**Test.** `PlannerTest.theLoadOfAMachineWithManyServersFallsToManyOthers`, which failed before.
`slicesThatWereMadeInAnotherOrderStay` shows that the upgrade moves nothing.

For what is left, `PlannerTest.soItDoesInSlicesOfAnEarlierRelease` is expected to fail.
