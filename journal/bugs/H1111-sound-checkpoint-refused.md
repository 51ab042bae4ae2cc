# H1111: every checkpoint was refused although all replicas were sound

A tester, which was a model, found it in the fix of S2. No release has it.

**How it showed.** In a dataset with `--order-by` and `--ttl`, a key was saved in a backup, deleted, brought back by pushing the backup, and left to expire. The second checkpoint after that, and each later one, failed its check.

**Cause.** The check was right. The checkpoint left out the key's empty delta, and so uncovered the delete that the push carried.

**Fix.** An empty delta stays while it hides such a delete. The push had the key, so the delete is forgotten, as the manual says.

**Test.** `PatchDeletesTest.noCheckpointBringsItBackOnceAPushedBackupHadTheKey`, which failed before.

**Cost.** One more lookup for each empty delta in a checkpoint.
