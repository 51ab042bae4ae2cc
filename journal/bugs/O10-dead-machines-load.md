# O10: a dead machine's load landed on two others

**Found by** the run at 3 × 300 in [scale.md](../scale.md#the-history-at-3--300), and listed by a reviewer, a model.

**How it showed.** With a region drained and three of 30 machines dead in each other one, reads failed for 50 s. They failed
again once a region and a zone of each other were lost.

**Reproduced** in the planner alone: with 30 machines of ten servers, a machine shared all its partitions with the same two
others. The failed reads were not reproduced, since that takes many machines.

**Cause.** Slices were formed from servers in the order of their names, in which a machine's servers are neighbours.

**Fix.** Where servers share machines, each zone's are ordered by a hash, and the zones get other neighbours in each lap of the
ring. In the test no two machines share more than half their partitions, with 3, 6 and 30 zones. So one dead machine adds at most
25% to another, and not 50%. Slices are as exact as before.

**Datasets that exist** at first kept their slices. Now, where two machines share more than half of what one holds, and more than one
server's part, two servers trade a slice (`Mixer`). A trade keeps each server's count and the zones apart, and lowers the sum of the squares of
what machines share, so trading ends. The budget admits it a few partitions at a time, and the planner keeps no state, so a trade that
has begun is known by its two half slices, and goes on first.

**Options.** Moving to the placement that a new dataset would get would copy nearly everything. Single moves, and not pairs, would be undone by the
rule that evens servers out.

**Cost.** More sets of three machines hold a whole slice. In the planner, an old dataset on 30 machines of ten servers copies 32 to 37% of its
replicas once, and keeps its 100 slices. On 150 such machines it was 33%, and 500 slices became 512. Slices of unequal size leave
remnants: on nine machines of three, 9 became 17, which raises the fan-out. A machine takes part in one trade of a dataset at a time, and in none while a
partition of its own lacks a replica. No real cluster has been seen to trade; the copies are those of any move.

**What has no fix.** A lost zone puts half as much again on each server of the other two, whatever the placement, and a lost
region does so once more. Reads beyond the capacity that is left must fail. A server that has a machine to itself also still
falls to the two others of its slice: that is the price of a low fan-out, and needs no more room than a lost zone does.

**Test.** `PlannerTest.theLoadOfAMachineWithManyServersFallsToManyOthers`, which failed before.
So did `soItDoesInSlicesOfAnEarlierRelease`. Others there show that trading ends under any budget and faults, and leaves alone what it can't help.
