# S894: after an aborted canary, a remade dataset served erased keys without asking

A tester (a model) found it while trying to break the fixes of erasures. The canary was of the deleted dataset's backup.

**Cause.** Such a canary makes the dataset count as streamed, which ends the question about its predecessor, but takes over no erasure.

**Fix.** A canary needs the decision first.

**Test.** `ErasuresTest.aCanaryOfARemadeDatasetWaitsForTheDecision`. The same refusal for a group has no test.

**Cost.** One more command before a canary into an empty, remade dataset.
