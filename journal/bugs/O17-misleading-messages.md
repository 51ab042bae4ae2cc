# O17: three messages misled

**Found by** testers, models.

| How it showed | Cause | Fix |
|---|---|---|
| `verify` under writes made sound servers warn that they "can't use their files", which also stood in for the real cause of a lag | A digest that came after its position was thrown within a job on the files, and all that such a job throws counts as their fault | The job returns that refusal |
| `log override --confirm` said "Overridden" and exited with 0 for an empty disk | The node took the call, and dropped it later with a line in its log | The node refuses the call. The command names it, goes on to the others, and exits with 1 if none took it |
| `tarn --version` said 0.1.0 for two releases | The number was never raised | This release is 0.3.0 |

**Cost.** None.

**Test.** `FeedTest.aDigestThatCameTooLateIsNotTakenForTheReplicasTrouble`, which failed before, and
`RecoveryIT.twoEmptyNodesNeverStartANewLog`.
