# H78: a plain restart of the log was taken for a loss

**Found by** a tester, a model, who read the fix of [O4](O4-answers-without-lost-records.md).

**How it showed.** Six log nodes were killed and started together, three of them on slow disks, while one server was down. Nothing was lost, but every stream was
held until that server returned.

**Cause.** A node judged partitions that it doesn't hold by their holders' ends. A holder that is still inspecting its disk tells only its inventory's, which are a tick old.

**Fix.** Other nodes' ends show a loss only if every holder runs on a proven disk and has read that copy. A holder that hasn't will ask the servers itself before it starts.

**Cost.** If all disks were rolled back, a node without the control log may go on for some seconds before a slower one that has it finds the loss. Controllers can't run meanwhile, so
answers have a large lag.

**Test.** `LossWatchTest.aHolderThatHasNotReadItsDiskShowsNoLoss`, which fails without the fix. The tester's script no longer shows it.
