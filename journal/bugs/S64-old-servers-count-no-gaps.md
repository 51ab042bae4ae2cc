# S64: an Avro export from servers of 0.2.0 named no gap

**Found by** a tester, a model.

**How it showed.** Before the servers' upgrade, this release's command refused a `.backup` and advised `.avro`. That export exited with 0 and an empty `not_kept`.
After its restore, a saved `set` of an unfinished key was gone, and a late put revived a deleted key.

**Cause.** Those servers send no counts of such keys, and the command took that for 0.

**Fix.** A server now sends its count even if that is 0. If a page has none, the export names each gap that the dataset can have, and exits with 1 unless it is confirmed.

**Options.** The command can't count them itself, as those servers send only rows. Refusing would leave no export to take before an upgrade.

**Cost.** From such servers, a streamed dataset with a required field or `--order-by` needs `--confirm` even if nothing is missing. A page is 3 bytes longer.

**Test.** `BackupGapsTest.whatAnOlderServerDoesNotCountMayBeMissing`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
