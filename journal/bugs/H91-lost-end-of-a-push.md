# H91: no fault named a served push whose topic had lost its end

**Found by** a tester, a model.

**How it showed.** The log's disks were restored to a moment within a push, and overridden. `tarn status` was silent about the dataset, so
nothing warned against emptying the servers, which then couldn't rebuild it.

**Cause.** The audit checked a push's topic for its identity and its start alone.

**Fix.** It also compares the topic's ends with the manifest's, and reports missing records.

**Cost.** One more request for each sealed push in each audit. A deposed broker that answers too low in two audits running shows the fault until the next.

**Test.** `LostRecordsCommandsTest.aPushWhoseLogHasLostItsEndIsAFault`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
