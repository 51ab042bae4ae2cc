# S894: after an aborted canary, a remade dataset served erased keys without asking

A tester (a model) found it while trying to break the fixes of erasures. The canary was of the deleted dataset's backup.

**Cause.** Such a canary makes the dataset count as streamed, which ends the question about its predecessor, but takes over no erasure.

**Fix.** A canary needs the decision first.

**Test.** `ErasuresTest.aCanaryOfARemadeDatasetWaitsForTheDecision`. `InheritedErasuresIT.aGroupsCanaryWaitsForEachMembersErasures` has the same refusal for a group.

**Cost.** One more command before a canary into an empty, remade dataset.
