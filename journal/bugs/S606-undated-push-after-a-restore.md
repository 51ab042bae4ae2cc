# S606: a restored dataset took a push without --as-of

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A streamed dataset was deleted and restored from its backup. An older push without `--as-of` then undid a saved put and a saved delete.

**Cause.** Only a dataset with a stream demanded a time, and a backup of plain rows starts none.

**Fix.** An export says whether its dataset was streamed, and its push keeps that. While such a push is served, a job's push or patch must give its time. Earlier exports are judged by their as-of time, which is their own end only if the dataset was streamed. The dataset is not marked as streamed, so exports can still be pushed over each other without `--as-of`. JSON Lines carry no such fact.

**Test.** `RestoredPushTest` and `WayBackIT.aDatasetThatIsMadeAgainRefusesAnUndatedPush`.

**Cost.** One field in exports, and one in the state from control format 5 on.
