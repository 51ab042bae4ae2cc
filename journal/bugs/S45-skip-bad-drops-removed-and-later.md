# S45: --skip-bad dropped messages with a removed field and something later

**Found by** a tester, a model: one that tested the clients and connectors.

**How it showed.** A message with a removed field was skipped if it also had a later enum symbol, or a later field in the same union.

**Cause.** [S36](S36-removed-nested-field.md)'s fix knew only unknown names of fields, and told two schemas' refusals apart by their
paths, which end at a union. A union also hid a field that had no type yet.

**Fix.** A refusal names each field or symbol that it lacks, with its type. `Lineage` says whether any schema has it in that place. Where
each schema lacks another such part, `tarn ingest` stops.

**Cost.** A symbol that was removed is now taken under an earlier schema, as a removed field is.

**Test.** `ScreenTest.skipsNoneWithARemovedFieldAndALaterSymbolOrType` and `keepsARemovedNestedFieldAndSkipsNoneThatASchemaHad`.

**Rerun.** Its script no longer shows it, in one run without its variants.
