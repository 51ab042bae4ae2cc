# H1181: a log node ends when another program fills its disk

**Found by** a tester, a model.

**Cause.** The node can't write its stamp, and ends after three tries, since a loss on that disk would go unseen. It gave up its spare file only at the next start.

**Fix.** It gives the spare file up at the second failure, and runs on. To do so sooner would hand the space to the other program before that has failed. The node makes the file again once there is room.

**If the other program takes that space too,** the node still ended, and each start then ended too. It can't serve on such a disk, and Kafka can't be stopped cleanly after a failed write.
So after a fatal error on a nearly full disk, `Restart` replaces the process with a new start of the same program. That start waits for room. To the disk and to the other nodes it is a crash and a start,
which the guard handles already. Any other fatal error ends the node as before, and so does this one before Linux 5.11.

**Tests.** `FullDiskIT.aNodeRunsOnWhenAnotherProgramHasFilledItsDisk` failed before the first fix, and `norDoesItEndIfThatProgramTakesEveryBlockThatIsFreed` before the second.
That one demanded that the stamp be written on a disk without a free block. It now demands that the node waits, becomes ready by itself once there is room, and has its saved record.
