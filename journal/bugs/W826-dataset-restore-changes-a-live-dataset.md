# W826: `dataset restore` hid a live dataset's column, or brought its old quota back

**Found by** a tester, a model.

**Cause.** To finish an interrupted run, the command gave any dataset with equal settings the saved schemas and quota.

**Fix.** A dataset that has been pushed or written to is named and left alone if its quota differs, or if its schemas have parted from the saved ones. The command then exits with 1, as for other settings.
A saved group that is missing is still created, as a missing dataset is, and the command says so.

**Cost.** None.

**Test.** `DefinitionsIT`, whose two tests failed before the fix.
