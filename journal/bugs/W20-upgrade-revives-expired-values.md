# W20: the upgrade from 0.1.0 brings expired values back

**Found by** a tester, a model: report operator.md.

**How it showed.** Keys that were only ever set, and had expired on 0.1.0, read their old values after the upgrade, and never
expired again.

**Cause, as reported.** A checkpoint of 0.1.0 copies live streamed values into its base, where an expired set hid them.
`RowReader.resolve` now falls back to the base, and takes the copy for a pushed row.

**Open.** No fix has been tried.

**Test.** `UpgradedRowsTest.aValueThatHadExpiredStaysExpired` is expected to fail. It reads a directory that a real cluster
of 0.1.0 wrote.
