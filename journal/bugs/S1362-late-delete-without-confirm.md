# S1362: a late deletion without `--confirm` took a dataset that had just been written

**Found by** a tester, a model.

**How it showed.** The command waited for a paused controller while the empty dataset took its first write. Then it deleted the dataset.

**Cause.** Only the command line checked that the dataset was unused.

**Fix.** The command carries that condition, and the control log's rule checks it.

**Test.** `OvertakenCommandsTest.anUnconfirmedDeletionSparesADatasetThatHasJustBeenWritten`.

**Cost.** A field in the command, which a controller of 0.4.0 ignores.
