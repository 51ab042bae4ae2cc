# W971: with `--at`, a new `ingest` counted a pushed backup's messages again

**Found by** a tester, a model. A sum of 110 read as 120, and the command exited with 0.

**Cause.** `FirstRun` lets a feed with event times start over pushes that have a time, since those pass over earlier events. But an export keeps its full push's time, and also has the streamed events after it.

**Fix.** That exception no longer covers an export of a dataset that was streamed to.

**Test.** `IngestPositionIT.eventTimesDoNotLetAFeedStartOverAPushedBackup`.

**Cost.** None.
