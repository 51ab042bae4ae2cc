# H1181: a log node ends when another program fills its disk

**Found by** a tester, a model.

**Cause.** The node can't write its stamp, and ends after three tries, since a loss on that disk would go unseen. It gave up its spare file only at the next start.

**Fix.** It gives the spare file up at the second failure, and runs on. To do so sooner would hand the space to the other program before that has failed. The node makes the file again once there is room.

**Still open.** If the other program takes that space too, the node ends as before, and needs room to start. It also ends if Kafka needs a block in those 0.4 s. Nothing is lost.
To outlast that, the node would have to stop Kafka within its process, and Kafka ends the process at any failed write. That was not tried.

**Tests.** `FullDiskIT.aNodeRunsOnWhenAnotherProgramHasFilledItsDisk` failed before. `norDoesItEndIfThatProgramTakesEveryBlockThatIsFreed` is expected to fail.
