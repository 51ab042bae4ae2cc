# W990: a server that missed the upgrade kept wrong sums once it was upgraded

**Found by** a tester, a model. One region read 7 for 6, for good.

**Cause.** A server of 0.4.0 that was away as format 5 began runs on. It folds a restored backup's stream without the event notes, and this release trusted its files. It would also skip the records that carry ids.

**Fix.** The state that release 0.4.0 gets marks each dataset that it would misread, and the old server saves that mark with the state. This release deletes those datasets' stream stores when it starts on such a disk, unless a replica has halted.
It also goes on from no such state, since [W551](W551-feeds-count-twice-after-a-loss.md) and [W992](W992-old-reader-misreads-a-restore.md) alter it.

**Test.** `OldReadersTest.itsServerThatMissedTheUpgradeFoldsTheStreamAgainOnceItIsUpgraded`.

**Cost.** Such a server copies those streams again, and needs another node for its state.
