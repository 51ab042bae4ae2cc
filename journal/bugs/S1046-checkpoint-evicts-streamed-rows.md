# S1046: patches and a checkpoint evicted the streamed rows that a first push had replaced

The simulation's oracle found it, when it was run on release 0.4.0.

**How it showed.** A streamed dataset got its first push, three patches and a checkpoint. Version 0 was then gone and its stream trimmed, though `--keep` had room for it.

**Cause.** Version 0 is given up once no rollback leads to it. That looked only at plain rollbacks, and the third patch had evicted the version whose rollback led there.

**Fix.** It also stays while it is some version's previous push.

**Test.** `KeptVersionsTest.patchesAndACheckpointLeaveTheStreamedRowsThatAFirstPushReplaced`, which failed before.

**Cost.** Such a version 0 gets checkpoints, as it does without patches.
