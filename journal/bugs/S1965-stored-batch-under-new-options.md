# S1965: a redeployed Spark query sent its old stored rows under the new options

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Amounts replaced totals, deletes were saved as puts, and one model's rows got another's label.

**Cause.** A stored batch kept its columns, but not the options that say what they mean.

**Fix.** It keeps those too, and is finished under them. Its keys are spelt anew for the dataset at hand. A batch of 0.6.0 has no options, so it stops if the query's columns have changed. If only the options change across that upgrade, nothing shows it.

**Cost.** One more small file for each batch.

**Test.** `SparkStreamIT.aStoredBatchIsFinishedUnderItsOwnOptions` and `aBatchThatWasStoredWithoutItsOptionsNeedsItsOwnColumns`.

**On real processes.** Its script no longer shows it in any of its three modes. The control wasn't rerun.
