# H414: with the log lost, a dataset with erasures couldn't be restored

Another cluster demanded a saved ledger, and saving one needs the log. An older saved ledger passed the check, and later erasures were then forgotten. An independent tester (a model) found both by following the runbook.

The replicas have every hash in their stream, so a backup now holds them, and its restore erases them before the push is sealed. `ErasureIT.aRestoreTakesTheErasuresOfEarlierRestores` checks the file.
