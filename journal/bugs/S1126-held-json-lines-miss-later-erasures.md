# S1126: a held push of JSON Lines served a key that its source had erased meanwhile

A tester (a model) found it while trying to break the fix of S830, with a script on real processes.

**Cause.** The seal recorded only proven sources, and neither JSON Lines nor a Spark job proves one.

**Fix.** The seal also records how far it has read the ledger of each dataset that the input names. A canary or an activation asks if that ledger has later keys.

**Test.** `InheritedErasuresIT.heldJsonLinesWaitForKeysThatTheirDatasetErasedMeanwhile`.

**Cost.** One more command before such an activation. The controller can't tell whether the push has those keys.

**Limits.** Such a push that isn't held counts as a copy made when it began. JSON Lines from before a dataset's first erasure name no dataset.
