# S632: an erased key returned in a dataset that was made again

A tester (a model) found it in release 0.4.0, with a script on real processes. After a delete and a create under the same name, the nightly push brought the member back.

**Cause.** Nothing looked at the deleted dataset's ledger unless the input was an export.

**Fix.** The controller refuses the first seal and the opening of the stream while a deleted namesake's ledger has keys that the dataset lacks (`LedgerTransfers`). The ways on are those of S600, or applying a saved ledger. A ledger whose topic the log has lost stops the load too.

**Test.** `ErasuresTest.aRemadeDatasetTakesNoRowsFromAnyClientUntilAnOperatorHasDecided`.

**Cost.** Such a dataset takes no writes until the decision, or until the restore of its predecessor's backup is served.
