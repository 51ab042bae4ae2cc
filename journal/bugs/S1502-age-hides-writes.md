# S1502: a push as of an age, or by a rewind, hid saved writes without a word

**Found by** a tester, a model, in release 0.5.0.

**Cause.** Both counted from the push's start. The guard believed the files' times, and a copy renews those.

**Fix.** [Ages, the rewind and `now` are gone](../fixed-as-of.md).

**Test.** `AsOfIT.aFreshCopyOfOldFilesHidesAWriteOnlyAsOfACut` and `aDatasetTakesNoRewind`, `CutsTest.noSenderGetsNowOrARewind`, and `RestoredPushTest.aRewindThatADatasetHasStoredDatesNoPush`.
[A script](../trials/bugs/S1502-stored-rewind.py) upgrades a dataset that 0.5.0 gave a rewind.
