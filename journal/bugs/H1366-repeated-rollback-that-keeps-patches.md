# H1366: a repeated `rollback --to --keep-patches` made a version each time

**Found by** a tester, a model.

**How it showed.** Three repeats pushed the target out of the kept versions, so its patch could no longer be undone.

**Cause.** The check for a rollback that changes nothing compared the served version with the bare target.

**Fix.** It also allows for the patches that are kept, in a dataset and in a group.

**Test.** `KeptVersionsTest.aRepeatOfSuchARollbackByNumberIsRefusedAndCostsNoWayBack`.

**Cost.** None.
