# W1042: a run that a restored backup has could be pushed again

A model found it by reading the code, and a test then showed it.

**How it showed.** After the restore of an older backup and then of a newer one, the runs between the two stayed forgotten. A late retry with its `--id` made a second version, of old rows.

**Cause.** A restore deleted the runs that its backup lacks.

**Fix.** They are set aside, with the versions at which they went and came back. So each later restore can tell whether its backup has them.

**Test.** `RestoredPushTest.aRunComesAndGoesWithTheBackupsThatHaveIt`, which failed before.

**Cost.** Up to 100 more runs in a dataset's state.
