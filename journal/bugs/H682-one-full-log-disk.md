# H682: one full log disk made the healthy regions' writes fail

**Found by** a tester, a model. In my run on 0.4.0, 492 of a bystander's 1,643 writes failed from 20 s into the fault on.

**Cause.** A follower without room drops what it fetches, but stayed in the in-sync set of every partition that had had no write since. So the first write to each partition waited
some seconds for Kafka to drop that copy, and held up all of its client's other writes to that leader. The fix of H10 had only moved leaders away, to keep the node's copy of the control log in sync.

**Fix.** The supervisor benches a node that is short of disk or of segments, so it leaves all in-sync sets at once. It goes on copying the control log, and is called back if a partition needs it.
If half of the regions have such a node, none is benched for it: the controllers then refuse writes with the cause, and they measure only the nodes that play. `tarn status` shows `nearly full` before `slow` and `out of sync`.

**Cost.** A node with under 5% or 512 MiB free is out of the in-sync sets, though it could follow for a little longer.

**Test.** `SupervisorTest.aFullNodeSitsOutUnlessMostRegionsAreFull`, which failed before the fix.

**Rerun.** In one run of the script, none of the bystander's 1,653 writes failed.
