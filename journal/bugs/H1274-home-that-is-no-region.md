# H1274: `dataset restore` refused a dataset whose home region the cluster lacks

**Found by** a tester, a model, who listed it as a lead.

**Cause.** The saved home was sent as it was, and a backup can't be edited.

**Fix.** The dataset is created without a home, and the command says how to set one.

**Cost.** None.

**Test.** `AwkwardRestoresIT.aDefinitionIsRestoredWithoutAHomeThatTheClusterLacks`.

The tests of the latest fix fail at `890358b6`, which lacks it.
