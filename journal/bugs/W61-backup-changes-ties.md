# W61: a restored dataset broke ties otherwise

**Found by** a tester, a model: one that tested this release's fixes of the clients and loaders.

**How it showed.** With `tarn.ties`, a restored dataset ignored a put that the original took, and the reverse.

**Cause.** A tie goes by the key's last put, and the backup merged later sets into that row.

**Fix.** An ordered key with updates stays a row and a delta.

**Options.** Judging a tie by the merged row would read all of a key's parts on the live path. An Avro export still has only the
merged row.

**Cost.** Such keys go through the stream in a restore.

**Test.** `RestoredRowsTest.aTieStillGoesByTheLastPut`.

**Avro.** Its rows can't hold the put, so the export now names such rows in `not_kept` and exits with 1, as for its other gaps. Servers of 0.4.0 count none. `AwkwardRestoresIT.anAvroExportNamesTheTiesThatItWouldBreakOtherwise` tests it.

The tests of the latest fix fail at `890358b6`, which lacks it.
