# S1973: deleting a dataset over a loss forgot erasures

**Found by** a tester, a model. It is what remained of S1063. The script is `journal/trials/bugs/S1973_deletion_over_a_loss.py`.

**How it showed.** The log lost an erasure that the replicas knew. The dataset was deleted while its servers were down, or while the log was full. An older backup then brought the key back.

**Cause.** The deletion asked the replicas only if a living one had reported the loss, and took any failure of the recovery for success.

**Fix.** It also asks if the dataset has a ledger and some partition has no living replica. A recovery that fails refuses the deletion, unless `--without` names all regions.

**Cost.** Such a dataset needs `--without` to be deleted while all replicas of a partition are down, even if nothing was lost.

**What remains.** `--save-ledger` and a load of the dataset's export still go by living replicas' reports, and so does a deletion if the control log has lost the ledger too. None of these was tried.

**Test.** `LostErasuresTest.aDatasetIsNotDeletedOverALossWhileAllItsReplicasAreDown`. The full log has only the script.

**Rerun.** Its script no longer shows it, and the control passes, in one run each. I did not see the test fail.
