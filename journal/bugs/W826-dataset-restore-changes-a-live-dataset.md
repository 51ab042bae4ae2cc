# W826: `dataset restore` hid a live dataset's column, or brought its old quota back

**Found by** a tester, a model.

**Cause.** To finish an interrupted run, the command gave any dataset with equal settings the saved schemas, quota and group.

**Fix.** A dataset that has been pushed or written to is named and left alone if its quota differs, if its schemas have parted from the saved ones, or if it isn't in the saved group. The command then exits with 1, as for other settings.

**Cost.** None.

**Test.** `DefinitionsIT`, whose three tests failed before the fix.
