# S1066: frequent patches kept an erasure from being purged

A tester (a model) suspected it from the code, and the test below then showed it.

**Cause.** A new patch stores erased rows until all layers beneath it have lost them, and rewrites began up to 10 minutes apart.

**Fix.** The rewrite of a patch begins as soon as the last rewrite has succeeded. Only a failed rewrite, or that of a full push, waits.

**Test.** `PurgesTest.rewritesCatchUpWithFrequentPatches`.

**Cost.** Rewrites of patches run one after another without a pause.
