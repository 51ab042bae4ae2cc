# S1064: `accept-loss` forgot a first erasure if the control log had lost it too

A tester (a model) suspected it from the code, and the test below then showed it. It makes that state by appending an erasure to the stream of a dataset without a ledger.

**Cause.** The recovery asked no replica if the control state knew no ledger.

**Fix.** It always asks, and opens a ledger if a replica knows an erasure.

**Test.** `LostErasuresTest.replicasAreAskedThoughTheControlStateKnowsNoLedger`.

**Cost.** Every acceptance asks the replicas, and waits up to 3 s, twice, for those that are down.
