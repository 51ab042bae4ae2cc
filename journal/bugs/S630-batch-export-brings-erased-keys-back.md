# S630: an export made with `--batch` brought erased keys back

A tester (a model) found it in release 0.4.0, with a script on real processes. A dataset that was restored from such a file served keys that had been erased.

**Cause.** The file named its dataset only together with the streamed writes, which a batch lacks. Its backup listed no erasures.

**Fix.** Every backup and Avro export names its dataset, and a batch's backup lists the ledger. For files that name none, which are JSON Lines and the batches of 0.4.0, a load stops at the first key that a fitting ledger has. A Spark push does the same for exports among its input files. A bare `--confirm` no longer loads another cluster's Avro export without its ledger, which was the rest of W410.

**Test.** `InheritedErasuresIT.aBatchsExportBringsItsErasures` and `jsonLinesStopAtAKeyThatADatasetHasErased`; `SparkWriteIT.aJobThatReadsAnExportStopsAtAKeyThatWasErasedSince`.

**Cost.** A load of JSON Lines from `tarn export` reads all fitting ledgers. A Spark push lists its input files, and reads the start of those whose names could be an export's.

**Limits.** Ledgers that the user may not read are not searched. JSON Lines carry nothing to another cluster. Spark's streaming sink doesn't look at its input files.
