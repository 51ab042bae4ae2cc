# S635: many kept pushes held a purge up

A tester (a model) found it in release 0.4.0, with a script on real processes. With `--keep 32` and regular pushes, the stream was not trimmed within `--purge-within`.

**Cause.** Earlier versions got a checkpoint only if the current one was itself a checkpoint or a repeat.

**Fix.** In a dataset with erasures they get one by their own age.

**Test.** `ErasuresTest.manyKeptPushesDontHoldTheStreamPastAPurge`.

**Cost.** More checkpoints in such datasets.
