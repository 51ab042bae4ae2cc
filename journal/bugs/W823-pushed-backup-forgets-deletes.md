# W823: a pushed backup forgot the dataset's ordered deletes

A tester, which was a model, found it on release 0.4.0.

**How it showed.** `tarn push` loaded a backup in which one key had been updated. A late put then revived another key, which had been deleted.

**Cause.** A second layer stood both for "has deltas" and for "is a restore".

**Fix.** From control format 5 on, only the push of `tarn restore` takes over no deletes. A key that the backup has, even as a delete, reads as the backup has it.

**Test.** `PatchDeletesTest.aPushedBackupWithASecondLayerRemembersIt`. The simulation's oracle had shared the mistake, and now follows the manual.

**Cost.** None.

## A key that both have as a delete

The backup's delete lay in its second layer, and hid the later one that the push carried. `RowReader` now gives the higher order of the two, to folds, checkpoints, backups and the next push alike.

**Test.** `PatchDeletesTest.soDoesOneThatHasAnEarlierDeleteOfTheKey`, which failed before. `aRestoreGoesBackToItsOwnDelete` is its control.

**Cost.** One more lookup for such a key. An embedded reader of 0.4.0 folds by itself, and would go by the backup's order. So it, and that release's export, are refused such a push by name (`aReaderOfTheLastReleaseIsRefusedSuchABackup`).
