# S36: rows with a removed nested field were refused or skipped

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** After `home.zip` was removed, an unchanged producer's puts got 400, and `--skip-bad` dropped its messages.

**Cause.** The schema for JSON and Java maps was chosen by top-level names alone.

**Fix.** If the encoder meets a name that some schema has had, the earlier schemas are tried. Where a row has a removed field and
a later one, no schema holds it, and `tarn ingest` stops rather than skip it.

**Cost.** Such a row is encoded once for each schema that is tried.

**Test.** `ScreenTest.keepsARemovedNestedFieldAndSkipsNoneThatASchemaHad`.

**Rerun.** Its script no longer shows it, in one run without its variants.
