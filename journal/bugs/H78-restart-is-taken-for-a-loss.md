# H78: a plain restart of the log was taken for a loss

**Found by** a tester, a model, who read the fix of [O4](O4-answers-without-lost-records.md).

**How it showed.** Six log nodes were killed and started together, three of them on slow disks, while one server was down. Nothing was lost, but every stream was
held until that server returned.

**Cause.** A node judged partitions that it doesn't hold by their holders' ends. A holder that is still inspecting its disk tells only its inventory's, which are a tick old.

**Fix.** Other nodes' ends show a loss only if every holder runs on a proven disk and has read that copy. A holder that hasn't will ask the servers itself before it starts.

**Test.** `LossWatchTest.aHolderThatHasNotReadItsDiskShowsNoLoss`, which fails without the fix. The tester's script no longer shows it.

## A node went on before a slower one found the loss

That fix had a cost. If all disks were rolled back, a node without the control log took writes and proved ends until a slower node that had it found the loss.

**Fix.** A starting node now waits until some copy of the control log reaches as far as the servers and controllers have read, or until a loss is announced. `tarn log override` ends the wait, and holds the streams back.

**Cost.** While no copy of the control log is up, a log node that restarts doesn't serve. Nodes that run are not affected.

**Test.** `LateWitnessIT.noNodeGoesOnBeforeASlowerOneHasComparedTheControlLog`, which failed before. The Spin model rolls back one region's disks only, so it has no such state, and is unchanged.
