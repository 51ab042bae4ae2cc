# W670: a lost erasure uncovered the row beneath a patch

A tester (a model) found it in release 0.4.0, with a script on real processes. After an accepted loss, one batch-get had the base's row for one key and the patch's row for another.

**Cause.** The patch left the key out while the base still had it, and the loss took the erasure.

**Fix.** The erasure now survives, as H521 describes. In case no replica knows it either, a patch's pusher and its rewrite leave out only what every layer beneath, and the stream, have lost (`Rewrites.omittedBeneath`). A merge also waits for its patches' rewrites to be loaded, which a tester had suspected from the code; that has no test.

**Test.** `ErasuresTest.aPatchGivesUpAKeyOnlyAfterTheLayersBeneathIt`.

**Cost.** A patch stores the rows of recently erased keys, and has to be rewritten or retired before the purge.
