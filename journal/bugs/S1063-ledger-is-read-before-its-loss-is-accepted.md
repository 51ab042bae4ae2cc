# S1063: a load or a deletion before `accept-loss` forgot lost erasures

A tester (a model) suspected it from the code, and the test below then showed it.

**Cause.** Only the acceptance asked the replicas for the erasures that the ledger had lost. A load read the short ledger, and a deletion dropped the only copies.

**Fix.** While a dataset has a reported loss, the controller recovers its erasures before it gives the ledger's end to anyone, and before it deletes the dataset. A load is refused if a server didn't answer.

**Test.** `LostErasuresTest.aLoadGetsThemBeforeTheLossIsAccepted` and `aDatasetThatIsDeletedOverALossLeavesThemBehind`.

**Cost.** Those calls ask every replica while the loss stands.

**Limits.** A deletion goes on if the recovery fails, since it must work on a full log.
