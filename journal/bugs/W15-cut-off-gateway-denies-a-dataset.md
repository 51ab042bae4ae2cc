# W15: a gateway that is cut off denies a dataset

**Found by** a tester, a model: report more.md.

**How it showed.** It answered 404 for a dataset that was created elsewhere, so clients tried no other gateway, and 200 to
the definition of one that had been deleted.

**Cause, as reported.** `ControlView.sync` completes with the old state, and `Reader.start` and `Admin.defineDataset` believe
it.

**Open.** No fix has been tried.

**Test.** `AdminAnswersTest.aClientThatIsCutOffDeniesNoDataset` and `aClientThatIsCutOffConfirmsNoDefinition` are expected to
fail.
