# H940: a dataset of one key was refused for another's memory

**Found by** CI. `ServerDiskIT.aDatasetWithMoreKeysThanItsServersHaveMemoryForIsRefused` failed in one of three runs, as the bystander's write was refused.

**Cause,** by reading. An index grows by doubling, so it can pass the budget before its writes are refused. The spare memory is then negative, and every dataset counted as outgrown.

**Fix.** A dataset with under a fiftieth of the budget isn't blamed until the budget is passed by a quarter. The failed run's figures weren't kept, so it is not proved that this covers it.

**Cost.** None.

**Test.** `RoomTest.anIndexThatDoublesPastTheBudgetStopsNoTinyDataset`, which was not run without the fix.
