# W62: an embedded listener wasn't told of a new schema

**Found by** a tester, a model, who read it in the code. It was not reproduced on a cluster.

**How it would show.** A new schema can change what every row reads as, and a listener's copy kept the old form.

**Cause.** Listeners heard only of versions and of changed keys.

**Fix.** They hear of a new schema too.

**Test.** A case in the simulation's `EmbeddedTest`, which fails with the fix taken out.
