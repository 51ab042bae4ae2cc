# H1113: a growth never ended once a checkpoint had covered a patch

A tester, which was a model, found it in the fix of H1044. No release has it.

**How it showed.** After a patch and a checkpoint, `tarn dataset grow` waited for good.

**Cause.** That fix waited for each patch's id, but replicas report a covered patch only as a part of its checkpoint.

**Fix.** It waits for that checkpoint's id instead.

**Test.** `GrowthTest.itEndsThoughACheckpointCoversAPatch` in the simulation, which failed before.

**Cost.** None.
