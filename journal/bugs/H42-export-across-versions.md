# H42: an export failed if its version was retired

**Found by** a tester, a model.

**How it showed.** After two pushes it ended with "doesn't hold version 1 whole".

**Cause.** Nothing keeps a version for an export.

**Fix.** It starts over with the current version, twice at most.

**Options.** Keeping the version needs a record in the control log, and an export must work without that.

**Cost.** An export that takes longer than a version is kept still fails, after three tries.

**Test.** `BackupIT.anExportStartsOverWhenItsVersionIsRetired`.

**Rerun.** A copy of its script, in which the export may start over and must then be whole, passes.

**Open.** `BackupIT.itsLastTryOutlastsTwoPushes` shows that cost, and is expected to fail.
